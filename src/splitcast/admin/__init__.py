"""What commands do to one site: create, edit and diagnose its directory.

`document_editing` is the only way in which a command changes a site. It writes directly to a site
without replicas, and proposes the change to a replicated site's log otherwise.
"""

"""What commands do to one site: create, edit and diagnose its directory.

A command changes a site's documents and readings through `document_editing`. It writes directly to
a site without replicas, and proposes the change to a replicated site's log otherwise.
"""

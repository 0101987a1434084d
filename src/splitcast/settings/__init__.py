"""A site's private settings: its tokens, approvals, annotations and replica identity.

`site_configuration.load_site_configuration` combines them with the manifest into one immutable
`SiteConfiguration`. A running site replaces that object as a whole when a document changes.
"""

"""`region serve`: takes signed cards over HTTP, changes the manifest and publishes it.

The registrar is optional, and on no data path: it sees no reading, embedding or token. `state.py`
has what it stores beside the manifest, `admission.py` decides on a card without any I/O,
`service.py` applies cards in batches, and `http_server.py` also serves the published files.
"""

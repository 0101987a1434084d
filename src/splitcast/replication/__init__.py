"""The protocol among one site's replicas, without I/O. `node.py` has the overview."""

"""The rules of the exchange between neighbors, without I/O.

`messages` has the records, and `codec` their bytes, whose sizes are fixed. `clock` turns time into
steps, and `batch_schedule` lets neighbors choose the same training times without negotiating.
`budget` meters a site's bytes, and `rates` divides them among its edges. `peer_protocol` is all
that a transport sees of a site.
"""

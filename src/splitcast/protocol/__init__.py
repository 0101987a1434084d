"""The rules of the exchange between neighbors, without I/O.

`messages` is the wire format, whose records have fixed sizes. `clock` turns time into steps, and
`batch_schedule` lets neighbors choose the same training times without negotiating. `outbox` keeps
only the newest message of each kind and spends `budget`'s tokens, so no backlog can form.
"""

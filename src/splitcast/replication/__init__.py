"""The protocol among one site's replicas, without I/O.

It is Raft's log and election, with leases that let every replica answer from memory. A driver gives
`core.ReplicaCore` messages and the time, and carries out the `Ready` that it returns. The drivers
are `replica.service` and the simulator. `node` has the overview of the protocol.
"""

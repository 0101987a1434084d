"""Mutual TLS connections to the neighbors, within the site's byte budget.

`machine.PeerMachine` decides without I/O when to dial, send and give up. It works on `link.Link`,
which is a socket in `network` and a model of TCP in the simulator. It never blocks a step.
"""

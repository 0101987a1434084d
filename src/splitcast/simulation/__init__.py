"""Deterministic simulators, and synthetic topologies and traffic.

`simulator` runs the production engine and transport in simulated time, under the faults of a seeded
`schedule`, and checks the promises. `replicas` and `overload` do the same for their subjects.
"""

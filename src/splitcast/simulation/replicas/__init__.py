"""A seeded simulator of one site's replicas, which drives `replication` with faults."""

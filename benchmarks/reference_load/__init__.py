"""The reference load on one machine, measured against the service level."""

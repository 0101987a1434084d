"""Peer protocol rules. No I/O: every function takes time as an argument."""

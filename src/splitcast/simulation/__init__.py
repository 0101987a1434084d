"""Deterministic simulator, synthetic topology and synthetic traffic."""

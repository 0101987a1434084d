"""Metered mutual TLS connections to neighbors."""

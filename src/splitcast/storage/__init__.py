"""Durable checkpoints, readings, audit log and backups."""

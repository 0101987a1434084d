"""Backups of a site, and their restore.

A restore never changes a stored value. It copies into an empty store, and otherwise fills the gaps
and reports the differences. `salvage` first recovers the intact records of a corrupt store.
"""

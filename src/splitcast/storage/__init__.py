"""A site's durable stores: its steps, its readings, a replica's log, and backups.

A write has been flushed when its call returns. Every record has a checksum, and every format a
version. A store that is corrupt, or older than its commit marker, is refused and never repaired
silently. The data of earlier releases is converted when it is read.
"""

"""What the stores share: LMDB environments, checksums, commit markers and locks.

LMDB's pages have no checksums, so `structure` checks a file before `environment` opens it.
"""

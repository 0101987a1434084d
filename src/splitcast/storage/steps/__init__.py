"""The last saved step and the audit log.

Most steps are appended to a step log, with one flush. `checkpoints` commits the whole state to LMDB
from time to time, and applies the log to it at a start.
"""

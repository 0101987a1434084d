"""The state machine of one site. No I/O: it returns what to commit, publish and send."""

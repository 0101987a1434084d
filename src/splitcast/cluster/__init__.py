"""Many sites under one party's control: provisioning, the supervisor and the feeder.

A region directory has a self-contained directory per site, and cluster.json lists their addresses
and tokens. The sites never depend on anything here.
"""

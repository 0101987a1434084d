"""The entry points of a site's processes, which select their implementations.

`server_main` starts the main server. That forks the worker, which runs `worker_main`, and under
load further servers, which run `extra_server_main`. `replica_start` switches the main server and
the worker to the replicated implementations if the site has replicas.
"""

"""The entry points of a site's two processes, which select their implementations.

`server_main` starts the server and forks the first worker, which runs `worker_main`.
`replica_start` switches both to the replicated implementations if the site has replicas.
"""

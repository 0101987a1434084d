"""The process that trains, talks to the neighbors, and owns the stores.

`worker.Worker` runs the step loop. `runtime` connects the engine to the stores and the network, and
`publisher` gives each saved step to the server. Forwarded requests run on other threads, through
`worker_backend`, and change the site only through a `command_writer`. `history_loader` keeps the
history equal to the reading store, on the threads of `maintenance`.
"""

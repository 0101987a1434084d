"""The processes that answer HTTP requests. They run no model, and wait for no disk or worker.

A `connection` answers a repeated forecast request from `head_cache`, and gives any other to
`router`. Forecasts come from a `forecast_source`. Requests that need readings are queued and
forwarded to the worker, which `worker_supervisor` replaces if it ends or hangs.

That is the main server. Under load, its `server_pool` starts further processes. Each runs an
`extra_server`, which has the same API and forwards all but forecasts to the main server.
"""

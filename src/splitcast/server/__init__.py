"""The process that answers HTTP requests. It runs no model, and waits for no disk or worker.

A `connection` answers a repeated forecast request from `head_cache`, and gives any other to
`router`. Forecasts come from a `forecast_source`. Requests that need readings are queued and
forwarded to the worker, which `worker_supervisor` replaces if it ends or hangs.
"""

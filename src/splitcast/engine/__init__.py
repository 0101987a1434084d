"""The state machine of one site, without I/O.

A driver passes the time to `engine.Engine`, and frames to its `exchange.NeighborExchange`. A step
has three parts: `run_steps` trains and returns what to save, `confirm_steps` follows once that is
durable, and only then is anything published or sent. The drivers are `worker.runtime`, the
simulator and the backtest.
"""

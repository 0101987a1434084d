"""The state machine of one site, without I/O.

A driver passes received frames and the time to `engine.Engine`. A step has three parts: `run_step`
trains and returns what to save, `confirm_step` follows once that is durable, and only then is
anything published or sent. The drivers are `worker.runtime`, the simulator and the backtest.
"""

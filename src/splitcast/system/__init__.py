"""Wrappers of the operating system: clocks, durable files, threads, priorities and logs.

Nothing here knows about readings or forecasts. The packages without I/O must not use `clocks`: they
take the time as an argument, so that the simulator can supply it.
"""

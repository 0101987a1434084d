"""The forecasts that were served, and how good they were.

`recorder` writes them to SQLite on its own thread, so that no step and no request waits for it.
`scoring` and `gain` compare them with the readings that arrived later.
"""

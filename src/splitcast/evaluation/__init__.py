"""The backtest and the leakage report.

`backtest` plans one run per variant. `site_runner` drives a site's production engine in simulated
time, and `feeds` reveals the readings only as their time comes. `scores` compares the forecasts
with labels that share no code with the model.
"""

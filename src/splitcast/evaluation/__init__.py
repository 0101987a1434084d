"""Backtest and leakage report."""

"""The backtests behind docs/accuracy.md."""

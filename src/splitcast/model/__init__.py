"""The forecasting model in NumPy. No I/O."""

"""The data types that several packages exchange: readings, forecasts, status and problems.

Their functions convert, select and label values, and do no I/O. The msgspec types of the HTTP API
are also its OpenAPI document. Those that the client uses must not import NumPy.
"""

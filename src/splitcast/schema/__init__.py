"""The data types that several packages exchange: readings, forecasts, status and problems.

They have no behavior beyond conversions, and do no I/O. The msgspec types of the HTTP API are also
its OpenAPI document. Those that the client uses must not import NumPy.
"""

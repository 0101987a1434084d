"""The national load under faults.

This package creates the region, feeds it and injects the faults. The record is judged by
`verification.checker`, which shares no code with splitcast.
"""

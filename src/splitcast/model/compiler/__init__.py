"""Differentiates the network's NumPy code, and runs it with little Python overhead.

`autodiff` derives the backward pass. `trace` records a function's NumPy calls once, `plan` rewrites
them, and `executor` repeats them on fixed buffers.
"""

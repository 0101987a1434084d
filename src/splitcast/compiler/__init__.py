"""Differentiates the network's NumPy code, and runs it without the overhead of NumPy's calls.

`autodiff` derives the backward pass. `trace` records a function's NumPy calls once per shape,
`plan` rewrites them, and `instructions` encodes them as a table, which `executor` runs in one
foreign call. The table refers to the `loops`, which are the same for every network and shape.
`codegen` generates their machine code once per machine, and `machine_code` caches and loads it.
`program_cache` keeps the tables of the `shared_functions` for a site's next start.
`gather` and `row_loops` call single loops without a trace. `working_set` prefetches a step's
Python objects with another one, and `input_check` tests the inputs of a repeated run.
"""

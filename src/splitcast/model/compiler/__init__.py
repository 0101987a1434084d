"""`autodiff` derives the backward pass of the network's NumPy code."""

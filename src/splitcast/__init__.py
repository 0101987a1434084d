"""Traffic forecasters trained jointly by road operators that share no readings."""

import os

# The matrices are too small to gain from BLAS threads, and each thread costs memory in every site.
# OpenBLAS reads this variable when NumPy is first imported.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

"""Traffic forecasters trained jointly by road operators that share no readings."""

import os
import time
from contextlib import suppress

__version__ = "0.7.0"

# Every other module is read later. It is CLOCK_REALTIME_COARSE, which also stamps the files.
IMPORT_TIME_NS = time.clock_gettime_ns(5)

# The matrices are too small to gain from BLAS threads, and each thread costs memory in every site.
# OpenBLAS reads this variable when NumPy is first imported.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# OpenBLAS runs its AVX2 kernels on some AMD processors that have AVX-512, and these lack its fast
# path for small matrices. journal/model-framework.md has the gain.
with suppress(OSError), open("/proc/cpuinfo") as _processors:
    if {"AuthenticAMD", "avx512vl", "avx512bw", "avx512dq"} <= set(_processors.read(4096).split()):
        os.environ.setdefault("OPENBLAS_CORETYPE", "SkylakeX")

"""CPU ms of gather_columns on 60 rings, and a digest of its results."""

import splitcast  # noqa: F401  (it limits BLAS to one thread)

# isort: split
import hashlib
import time

import numpy as np

from splitcast.history.ring import Ring, gather_columns
from splitcast.system.tuning import configure_process

configure_process()
g = np.random.default_rng(0)
R = {}
for dt, den in (("f4", 60), ("f2", 0)):
    R[den] = []
    for i in range(60):
        r = Ring(40324, 120 + i % 20, dt, denominator=den)
        r.advance_to(50000 - i % 2)
        r._values[:-1] = g.integers(0, 200, r._values.shape[1])
        r._values[:-1:3] += 1
        R[den].append(r)
d = hashlib.md5()
for den, shape in ((60, (19, 28)), (0, (19, 28)), (0, (7, 5))):
    t = 0
    for k in range(30):
        rows = (
            50000
            - k * 37
            - np.add.outer(5 * np.arange(shape[0]), 1440 * np.arange(shape[1]) * 29 // shape[1])
        )
        cols = [g.integers(0, 120, 1 + i % 2) for i in range(60)]
        a = time.thread_time()
        x = gather_columns(R[den], rows, cols)
        t += time.thread_time() - a
        d.update(x.tobytes())
    print(round(t / 30 * 1e3, 2), end=" ")
print(d.hexdigest())

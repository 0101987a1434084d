"""Prints the totals of `sitecustomize.py` per site and minute. Usage: print_parts.py DIRECTORY"""

import pickle
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

sums, minute_count = defaultdict(lambda: np.zeros(3)), 0
for path in Path(sys.argv[1]).iterdir():
    count, totals = pickle.loads(path.read_bytes())
    minute_count += count
    for key, values in totals.items():
        sums[key] += np.multiply(values, (1e-6, 1, 1))
print("ms, calls and page faults in the burst | in the rest | ms by which the burst exceeds it")
for name in sorted({name for name, _ in sums}):
    burst, rest = sums[name, True] / minute_count, sums[name, False] / minute_count
    print(f"{name:20}", *burst.round(2), "|", *rest.round(2), f"| {burst[0] - rest[0] / 9:.2f}")

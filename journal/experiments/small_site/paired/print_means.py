"""Prints each variant's mean step in microseconds, without the steps that prepare batches.

Usage: print_means.py PROFILE_DIRECTORY
"""

import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

samples = defaultdict(list)
for path in Path(sys.argv[1]).iterdir():
    variants, durations, _ = np.loadtxt(path, ndmin=2).T
    median = np.median(durations)
    for variant, duration in zip(variants, durations, strict=True):
        if duration < 1.7 * median:
            samples[int(variant)].append((duration, duration - median))
for variant, rows in sorted(samples.items()):
    durations, differences = np.transpose(rows)
    error = differences.std() / len(rows) ** 0.5
    print(f"{variant}: {durations.mean():.0f}; {differences.mean():+.0f} +- {error:.0f} by worker")

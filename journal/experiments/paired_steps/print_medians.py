"""Prints the mean over the workers of each variant's median step, in microseconds."""

import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

medians, differences = [], defaultdict(list)
for path in Path(sys.argv[1]).iterdir():
    durations = defaultdict(list)
    for variant, duration in map(str.split, path.read_text().splitlines()[20:]):
        durations[variant].append(int(duration))
    if "unchanged" in durations:
        medians.append(np.median(durations["unchanged"]))
        for variant, values in durations.items():
            differences[variant].append(np.median(values) - medians[-1])
print(f"unchanged: {np.mean(medians):.0f}")
for variant, values in differences.items():
    print(f"{variant}: {np.mean(values):+.0f} +- {np.std(values) / len(values) ** 0.5:.0f}")

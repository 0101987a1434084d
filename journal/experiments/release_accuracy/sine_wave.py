"""python sine_wave.py DIRECTORY START_DATE DAYS NOISE: two sites of 8 detectors for `evaluate`.

Every flow is the same sine wave, plus independent Gaussian noise with the standard deviation NOISE.
"""

import sys
from itertools import pairwise
from pathlib import Path

import numpy as np

directory, day_count, noise = Path(sys.argv[1]), int(sys.argv[3]), float(sys.argv[4])
directory.mkdir(parents=True, exist_ok=True)
ids = [f"d{index:02}" for index in range(16)]
owners = "".join(f"{name},s{index // 8}\n" for index, name in enumerate(ids))
(directory / "detectors.csv").write_text("detector_id,site_id\n" + owners)
links = "".join(f"{start},{end}\n" for start, end in pairwise(ids))
(directory / "links.csv").write_text("from_detector,to_detector\n" + links)
times = np.datetime64(sys.argv[2], "s").astype(int) + 300 * np.arange(288 * day_count)
means = 60 + 40 * np.sin(2 * np.pi * times / 86_400)
flow = np.random.default_rng(0).normal(means[:, None], noise, (len(times), len(ids)))
np.savez(directory / "readings.npz", timestamps=times, detector_ids=ids, flow=flow.round().clip(0))

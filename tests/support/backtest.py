"""A two-site road on which the downstream site repeats the upstream site 30 minutes later."""

import numpy as np

from splitcast.evaluation.backtest import load_inputs

START = 1_704_067_200  # Monday 2024-01-01 00:00 UTC
DETECTOR_IDS = ["a0", "a1", "a2", "b0", "b1", "b2"]


def write_inputs(directory, interval_s=900, hours=48):
    """Write the topology into `directory`; return the path of the readings."""
    generator = np.random.default_rng(0)
    row_count, lag = hours * 3600 // interval_s, 1800 // interval_s
    timestamps = START + interval_s * np.arange(row_count)
    demand = generator.normal(0, 8, row_count + lag)
    site_means = np.column_stack([demand[lag:], demand[:-lag]])
    site_means += 50 + 10 * np.sin(2 * np.pi * timestamps / 86400)[:, None]
    flow = (site_means.repeat(3, axis=1) + generator.normal(0, 3, (row_count, 6))).round()
    owners = "".join(f"{name},{name[0]}\n" for name in DETECTOR_IDS)
    (directory / "detectors.csv").write_text("detector_id,site_id\n" + owners)
    links = "a0,a1\na1,a2\na2,b0\nb0,b1\nb1,b2\n"
    (directory / "links.csv").write_text("from_detector,to_detector\n" + links)
    path = directory / "readings.npz"
    np.savez(path, timestamps=timestamps, detector_ids=DETECTOR_IDS, flow=flow)
    return path


def create_inputs(directory, **options):
    return load_inputs(directory, write_inputs(directory, **options))

"""A live site's error while its neighbors' feeds are scaled by a factor that screening accepts.

PYTHONPATH=. python journal/experiments/wrong_neighbor_feed.py TOPOLOGY READINGS.npz
"""

import csv
import io
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import redirect_stdout
from pathlib import Path

import numpy as np

from tests.support.cluster import create_region, run_cluster, run_command, send_request

ONSET_COUNT, CLEAN_ROW_COUNT, WRONG_ROW_COUNT = 20, 45, 4
CASES = {  # the factor, and how many neighbors it affects
    "fallback": (1, 0),
    "clean": (1, 0),
    "one x2": (2, 1),
    "all x2": (2, None),
    "all x1.5": (1.5, None),
    "all x1.25": (1.25, None),
    "all x0.5": (0.5, None),
}


def measure_error(case):
    topology, readings = Path(sys.argv[1]), np.load(sys.argv[2])
    times, ids, flows = (readings[name] for name in ("timestamps", "detector_ids", "flow"))
    with (topology / "detectors.csv").open() as file:
        owner_by_id = {row["detector_id"]: row["site_id"] for row in csv.DictReader(file)}
    owners = np.array([owner_by_id[key] for key in ids])
    site_id, end, errors = min(owners), int(0.7 * len(times)), []
    label_offsets = np.array([900, 1800, 3600]) // np.diff(times).min() - 1

    def post_flows(cluster, start, values):
        for name, site in cluster.sites.items():
            lines = [
                f"{times[start + row]},{ids[column]},{value}"
                for (row, column), value in np.ndenumerate(values)
                if owners[column] == name and value >= 0
            ]
            body = "\n".join(["timestamp,detector_id,flow", *lines])
            assert send_request(site, "/v1/readings", body, "text/csv").status == 200

    with tempfile.TemporaryDirectory() as directory, redirect_stdout(io.StringIO()):
        path = Path(directory, "history.npz")
        np.savez(path, timestamps=times[:end], detector_ids=ids, flow=flows[:end])
        options = ("--topology", topology, "--readings", path, "--replay")
        with run_cluster(create_region(Path(directory, "region"), *options)) as cluster:
            cluster.wait_until_joint()
            site, (factor, count) = cluster.sites[site_id], CASES[case]
            for neighbor in site.neighbors if case == "fallback" else ():
                run_command("site", "block", site.directory, neighbor)
            factors = np.where(np.isin(owners, site.neighbors[:count]), factor, 1)
            for _ in range(ONSET_COUNT):
                onset = end + CLEAN_ROW_COUNT
                post_flows(cluster, end, flows[end:onset])
                end = onset + WRONG_ROW_COUNT
                post_flows(cluster, onset, flows[onset:end] * factors)
                time.sleep(2.2)
                forecasts = cluster.get_forecast(site_id)["forecasts"]
                values = np.array([forecasts[key] for key in ids[owners == site_id]], float)
                errors.append(abs(values - flows[end + label_offsets][:, owners == site_id].T))
                post_flows(cluster, onset, flows[onset:end])
    return f"{case}: {np.nanmean(errors):.2f} ({len(site.neighbors)} neighbors)"


if __name__ == "__main__":
    with ProcessPoolExecutor(len(CASES)) as executor:
        print(*executor.map(measure_error, CASES), sep="\n")

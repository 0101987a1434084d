"""A site whose history is too large for a start to wait for it."""

import time
from contextlib import closing

import numpy as np

from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S
from splitcast.storage.readings.store import ReadingStore
from tests.support.cluster import create_region, run_cluster, wait_until

DETECTOR_IDS = tuple(f"d{index:03}" for index in range(520))


def is_complete(forecast):
    return bool(forecast) and all(values[0] for values in forecast["forecasts"].values())


def test_first_start_builds_the_blocks_and_a_restart_maps_them(tmp_path):
    rows = "".join(f"{key},a\n" for key in DETECTOR_IDS)
    (tmp_path / "detectors.csv").write_text(f"detector_id,site_id\n{rows}")
    (tmp_path / "links.csv").write_text("from_detector,to_detector\n")
    region = create_region(tmp_path / "region", "--topology", tmp_path, "--replay")
    state_directory, generator = region / "sites/a/state", np.random.default_rng(0)
    end = (int(time.time()) // DAY_S - 2) * DAY_S
    with closing(ReadingStore(state_directory, 60)) as store:
        for start in range(end - 28 * DAY_S, end, DAY_S):
            flows = np.float32(generator.integers(30, 50, (1440, len(DETECTOR_IDS))))
            block = ReadingBlock(start + 60 * np.arange(1440), DETECTOR_IDS, {"flow": flows})
            store.write_block(block, imported=True)

    def list_inodes():
        return {x.name: x.stat().st_ino for x in (state_directory / "history").glob("*.data")}

    with run_cluster(region) as cluster:
        wait_until(lambda: cluster.get_forecast("a"))
        reading = {"timestamp": end, "detector_id": DETECTOR_IDS[-1], "flow": 40}
        cluster.post_readings("a", [reading])  # which may arrive before its block is built
        wait_until(lambda: is_complete(cluster.get_forecast("a")), timeout_s=180)
        wait_until(lambda: cluster.get_status("a")["latest_reading"] == end)
        inodes = list_inodes()
    with run_cluster(region) as cluster:
        wait_until(lambda: is_complete(cluster.get_forecast("a")))
        assert list_inodes() == inodes and len(inodes) > 3
    assert "hung" not in (region / "logs/a.log").read_text()

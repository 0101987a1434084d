import numpy as np

from splitcast.schema.time_grid import DAY_S
from tests.model.support import generate_flows, generate_speeds
from tests.support.cluster import create_region, run_cluster
from tests.support.readings import START

SITE_IDS = ("north", "south", "west")  # west has no speeds


def test_sites_with_and_without_speeds_are_joint_and_serve_what_they_have(tmp_path):
    ids = [f"{site_id}{index}" for site_id in SITE_IDS for index in range(9)]
    rows = [f"{name},{name[:-1]}" for name in ids]
    (tmp_path / "detectors.csv").write_text("\n".join(["detector_id,site_id", *rows]))
    rows = [f"{first},{second}" for first, second in zip(ids, ids[1:] + ids[:1], strict=True)]
    (tmp_path / "links.csv").write_text("\n".join(["from_detector,to_detector", *rows]))
    speeds = generate_speeds(len(ids), 3)
    speeds[-6:, :3] = speeds[-6:, 3:6] * 0.3
    speeds[:, 18:] = np.nan
    timestamps = np.arange(START - 3 * DAY_S, START, 300)
    path = tmp_path / "readings.npz"
    flows = generate_flows(len(ids), 3)
    np.savez(path, timestamps=timestamps, detector_ids=ids, flow=flows, speed=speeds)
    inputs = ("--topology", tmp_path, "--readings", path, "--replay")
    with run_cluster(create_region(tmp_path / "region", *inputs)) as cluster:
        cluster.wait_until_joint()
        north, west = (cluster.get_forecast(x, "?include=congestion") for x in ("north", "west"))
    assert north["congestion"]["north1"][0] > 0.5 > north["congestion"]["north7"][0]
    assert west["congestion"]["west0"] == [None] * 3

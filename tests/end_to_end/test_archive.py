import time
from contextlib import closing
from pathlib import Path

from splitcast.archive.store import FORECASTS, MAX_TIME, ArchiveStore
from splitcast.ingest.samples.timestamps import format_timestamp
from tests.support.cluster import create_region, get_json, run_cluster, wait_until


def test_origins_between_two_steps_are_archived(tmp_path):
    options = "--interval", 10, "--step-period", 20, "--history-days", 1
    with run_cluster(create_region(tmp_path, *options, site_count=1)) as cluster:
        (site,) = cluster.sites.values()

        def has_two_origins_of_one_step():
            steps = [entry["step"] for entry in get_json(site, "/v1/archive").get("entries", ())]
            return len(steps) > len(set(steps))

        wait_until(has_two_origins_of_one_step, 120)


def test_stop_archives_the_served_origin(tmp_path):
    options = "--interval", 20, "--history-days", 1
    with run_cluster(create_region(tmp_path, *options, site_count=1)) as cluster:
        (site,) = cluster.sites.values()
        forecast = wait_until(lambda: get_json(site, "/v1/forecast"))
        origin = int(time.time()) // 20 * 20 + 20
        time.sleep(max(origin - time.time(), 0))
        reading = {"timestamp": origin - 20, "detector_id": min(forecast["forecasts"]), "flow": 3}
        cluster.post_readings(site.site_id, [reading])  # the site then serves the origin at once
        wait_until(lambda: get_json(site, "/v1/forecast")["origin"] >= format_timestamp(origin))
    with closing(ArchiveStore(Path(site.directory) / "state", forecast["unit"])) as store:
        assert store.find_time(FORECASTS, MAX_TIME) >= origin

import resource
import time
from pathlib import Path

from splitcast.cluster.inventory import build_inventory
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    run_command,
    start_command,
    wait_until,
)
from tests.support.replicas import post_reading
from verification.signals import set_site_limit


def test_post_that_cannot_be_stored_is_a_problem_until_one_is_stored(tmp_path):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    timestamp = int(time.time()) // 60 * 60 - 120
    with start_command("site", "run", site.directory) as process:
        wait_until(lambda: get_json(site, "/v1/forecast"))
        for max_bytes, expected in ((0, 507), (resource.RLIM_INFINITY, 200)):
            set_site_limit(process.pid, resource.RLIMIT_FSIZE, (max_bytes, resource.RLIM_INFINITY))
            wait_until(lambda status=expected: post_reading(site, timestamp, 7).status == status)
            codes = [item["code"] for item in get_json(site, "/v1/status")["problem_details"]]
            assert ("reading_store_failed" in codes) == (expected == 507)


def test_repeated_command_names_the_remaining_step(tmp_path):
    region = create_two_site_region(tmp_path)
    directory = Path(build_inventory(region)[0].directory)
    for arguments, expected in (
        (("site", "update", directory, "--advertise-port", 9), "to the manifest's maintainer"),
        (("region", "add", region / "region.toml", directory / "card.toml"), "still need"),
    ):
        run_command(*arguments)
        assert expected in run_command(*arguments).stdout

"""A stopped replica's directory can move to another disk."""

import shutil

from splitcast.cluster.inventory import build_inventory
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    reserve_ports,
    run_command,
    start_command,
    wait_until,
    wait_until_mode,
)


def test_only_voter_serves_from_a_current_copy(tmp_path):
    site, neighbor = build_inventory(create_two_site_region(tmp_path))
    added, moved = tmp_path / "added", tmp_path / "moved"
    with start_command("site", "run", neighbor.directory):
        with start_command("site", "run", site.directory):
            wait_until_mode(site, "joint")
            options = "--serving-only", "--host", "127.0.0.1", "--base-port", reserve_ports(4)
            run_command("replica", "add", site.directory, added, *options)
        shutil.copytree(site.directory, moved)
        shutil.rmtree(site.directory)
        with start_command("site", "run", added), start_command("site", "run", moved):
            wait_until(lambda: get_json(site, "/v1/forecast"), 20, "no forecast")

"""`site finalize` frees space at a replicated site whose disk is full."""

import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from splitcast.cluster.inventory import build_inventory
from tests.end_to_end.test_full_replicas import fill_volume, volume  # noqa: F401
from tests.support.cluster import (
    create_two_site_region,
    reserve_ports,
    run_command,
    start_command,
    wait_until_mode,
)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="QF6: the log has no reserve for a finalization"
)
def test_only_voter_finalizes_changes_on_a_full_disk(tmp_path, volume):  # noqa: F811
    site, neighbor = build_inventory(create_two_site_region(tmp_path))
    site = replace(site, directory=str(shutil.move(Path(site.directory), volume / "site")))
    with (
        start_command("site", "run", neighbor.directory),
        start_command("site", "run", site.directory),
    ):
        wait_until_mode(site, "joint")
        options = "--serving-only", "--host", "127.0.0.1", "--base-port", reserve_ports(4)
        run_command("replica", "add", site.directory, tmp_path / "added", *options)
        wait_until_mode(site, "joint")
        span = "--start", "2000-01-01", "--end", "2100-01-01"
        run_command("site", "delete", site.directory, *span, "--detectors", "a0", "--yes")
        for _ in range(15):  # in which the log uses up its free pages
            fill_volume(volume)
            time.sleep(1)
        run_command("site", "finalize", site.directory, "--yes")

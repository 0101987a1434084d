"""Commands and posts that meet the work of an earlier release."""

import shutil
import tarfile
from contextlib import closing, suppress
from pathlib import Path

import pytest
from msgspec import msgpack

from splitcast.errors import InputError
from splitcast.schema.readings import ReadingParts
from splitcast.storage.common.checksums import add_checksum
from splitcast.storage.common.lock import lock_site_directory
from splitcast.storage.readings import posts
from splitcast.storage.readings.changes import run_operations
from splitcast.storage.readings.records import Metadata
from splitcast.storage.readings.store import ReadingStore
from tests.support.readings import START, create_flows, create_sites, get_cells
from tests.support.restore import invoke_site_command


def write_earlier_format(site):
    shutil.rmtree(site / "state/readings", ignore_errors=True)
    with closing(ReadingStore(site / "state", 60)) as store, store.open_records(False) as records:
        records.transaction.put(b"m", add_checksum(msgpack.encode(Metadata(3, 60, version=0))))


def test_command_writes_no_setting_that_the_running_release_rejects(tmp_path):
    write_earlier_format(site := create_sites(tmp_path) / "north")
    with lock_site_directory(site), suppress(InputError):  # as a running site of 0.6.0 does
        invoke_site_command("add-token", site, "prometheus", "--monitoring-only")
    assert "monitoring_only" not in (site / "site.toml").read_text()


def test_token_can_be_revoked_while_an_earlier_release_runs(tmp_path):
    site = create_sites(tmp_path) / "north"
    invoke_site_command("add-token", site, "partner")
    write_earlier_format(site)
    with lock_site_directory(site):
        with pytest.raises(InputError, match="runs an earlier release"):
            invoke_site_command("plan", site, "closure", "--detectors=a", "--end=2100-01-01")
        invoke_site_command("revoke-token", site, "partner")
    assert "partner" not in (site / "site.toml").read_text()
    invoke_site_command("add-token", site, "prometheus", "--monitoring-only")


def test_repeated_post_stores_no_part_that_was_undone_before_the_upgrade(tmp_path):
    """create_undo_fixture.py describes the store."""
    with tarfile.open(Path(__file__).with_name("0.5.0-undo.tar.xz")) as archive:
        archive.extraction_filter = lambda member, _: member
        archive.extractall(tmp_path)
    flows = {(START + offset_s, key): 40 for offset_s in (0, 30) for key in "ab"}
    contents = list(posts.split_contents([ReadingParts(30, create_flows(flows))], 60))
    with closing(ReadingStore(tmp_path, 60)) as store:
        operations = posts.plan_request(contents, posts.RequestKey("new", "key"))
        run_operations(store.apply_operation, operations)
        assert get_cells(*store.read_blocks()) == {(0, "a"): 10}

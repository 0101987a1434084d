"""A restore reports the readings that its backup has undone, even after their finalization."""

import shutil
from contextlib import closing

import pytest

from splitcast.storage.backup.backup_file import create_backup
from splitcast.storage.readings.changes import plan_post
from splitcast.storage.readings.store import ReadingStore
from tests.support.readings import create_block, create_sites
from tests.support.restore import invoke_site_command, restore_and_compare


def post_flow(site, minutes, flow):
    with closing(ReadingStore(site / "state", 60)) as store:
        return store.apply_operation(plan_post(create_block(minutes, flow=flow))).change_id


@pytest.mark.parametrize("is_finalized", [False, True])
def test_newer_backup_reports_the_additions_of_an_undone_post(tmp_path, is_finalized):
    site = create_sites(tmp_path) / "north"
    post_flow(site, [0], 5)
    change_id = post_flow(site, [0, 1], 77)
    older = create_backup(site, tmp_path / "older.zip")[0]
    invoke_site_command("undo", site, change_id)
    if is_finalized:
        invoke_site_command("finalize", site, "--yes")
    newer = create_backup(site, tmp_path / "newer.zip")[0]
    shutil.rmtree(site / "state/readings")
    post_flow(site, [9], 5)
    restore_and_compare(older, site)
    assert restore_and_compare(newer, site) == {0: (77, 5), 1: (77, None)}

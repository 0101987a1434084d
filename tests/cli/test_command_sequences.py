"""Operator commands whose effect depends on what an earlier command has done."""

import shlex
import shutil
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.manifest_file import read_manifest
from splitcast.region.membership import read_card
from splitcast.settings.annotations import read_annotations
from splitcast.storage.readings import posts
from splitcast.storage.readings.changes import plan_post
from splitcast.storage.readings.store import ReadingStore
from tests.support.cluster import run_command
from tests.support.documents import ANNOTATION, LoggedSite
from tests.support.readings import create_block, create_sites, get_cells
from tests.support.restore import invoke_site_command


@pytest.fixture
def site(tmp_path):
    return create_sites(tmp_path) / "north"


def post_flows(site, *flows):
    """Each of `flows` is a detector id and its flow in minute 0. Return the change ids."""
    with closing(ReadingStore(site / "state", 60)) as store:
        operations = (plan_post(create_block([0], name, flow=flow)) for name, flow in flows)
        return [result.change_id for result in map(store.apply_operation, operations)]


def read_flows(site):
    with closing(ReadingStore(site / "state", 60)) as store:
        return get_cells(*store.read_blocks())


def test_card_with_a_repeated_detector_is_not_applied(site, tmp_path):
    card = invoke_site_command("settings", site, "card.toml").output
    (tmp_path / "edited.toml").write_text(card.replace('"b"', '"b", "new", "new"'))
    with suppress(InputError):
        invoke_site_command("apply", site, tmp_path / "edited.toml")
    assert read_card(site / "card.toml").detectors.count("new") <= 1


def test_replicas_keep_both_or_neither_of_two_annotations_with_one_id(tmp_path, monkeypatch):
    replica = LoggedSite(tmp_path, monkeypatch).directories[0]
    entry = ANNOTATION.format("works")
    (tmp_path / "annotations.toml").write_text(entry + entry.replace("01-08", "01-09"))
    with suppress(InputError):
        invoke_site_command("apply", replica, tmp_path / "annotations.toml", "--overwrite")
    assert len(read_annotations(replica)) != 1


def test_backup_with_qualified_ids_replaces_no_correction_of_an_older_directory(site, tmp_path):
    manifest = site.parents[1] / "region.toml"

    def qualify_ids():
        detectors = tmp_path / "detectors.csv"
        invoke_site_command("update", site, "--detectors", detectors, "--qualify-ids")
        run_command("region", "add", manifest, site / "card.toml")
        invoke_site_command("join", site, manifest, "--yes")

    shutil.copytree(site, tmp_path / "image")
    qualify_ids()
    post_flows(site, (["north/a"], 10))
    invoke_site_command("backup", site, tmp_path / "backup.zip")
    shutil.rmtree(site)
    (tmp_path / "image").rename(site)
    post_flows(site, ("a", 77))
    with suppress(InputError):
        invoke_site_command("restore", site, tmp_path / "backup.zip", "--readings-only")
    qualify_ids()
    assert ",north/a,77," in invoke_site_command("export", site).output


def test_printed_undo_keeps_the_repeated_value_of_a_post_that_was_not_switched(site):
    change_ids = post_flows(site, *((key, flow) for key in "ab" for flow in (10, 77, 77)))
    invoke_site_command("undo", site, change_ids[4], "--repeated=undo")
    expected = read_flows(site)
    output = invoke_site_command("redo", site, "--since=2000-01-01").output
    invoke_site_command(*shlex.split(output.split("`")[1])[2:])
    assert read_flows(site) == expected


@pytest.mark.parametrize("later_correction", [None, "before", "with a late clock", "after"])
def test_repeated_correction_is_stored_after_a_rollback_and_a_restore(
    site, tmp_path, later_correction
):
    def correct_again(moment):
        if moment == later_correction:
            operation = plan_post(create_block([0], "a", flow=88))
            with closing(ReadingStore(site / "state", 60)) as store:
                store.apply_operation(
                    replace(operation, time=0) if "clock" in moment else operation
                )

    def post_correction(flow=77):
        contents = list(posts.split_contents([create_block([0], "a", flow=flow)], 60))
        with closing(ReadingStore(site / "state", 60)) as store:
            (operation,) = posts.plan_request(contents, posts.RequestKey("key", "former key"))
            return store.apply_operation(operation)

    post_flows(site, ("a", 10))
    shutil.copytree(site / "state", tmp_path / "image")
    post_correction()
    invoke_site_command("backup", site, tmp_path / "backup.zip")
    shutil.rmtree(site / "state")
    (tmp_path / "image").rename(site / "state")
    correct_again("before")
    correct_again("with a late clock")
    invoke_site_command("restore", site, tmp_path / "backup.zip", "--readings-only")
    correct_again("after")
    assert post_correction(flow=78).is_conflict
    for _ in range(2):
        assert post_correction().is_superseded == bool(later_correction)
        assert read_flows(site) == {(0, "a"): 88 if later_correction else 77}


def test_rotation_keeps_a_linked_certificate_and_its_key_a_pair(site, tmp_path):
    targets = [tmp_path / name for name in ("api-certificate.pem", "api-key.pem")]
    for target in targets:
        (site / target.name).rename(target)
        (site / target.name).symlink_to(target)
    contents = [target.read_bytes() for target in targets]
    with suppress(InputError):
        invoke_site_command("rotate-api-certificate", site)
    assert sum(target.read_bytes() in contents for target in targets) != 1


def test_join_does_not_replace_a_linked_manifest_by_its_excerpt(tmp_path):
    detectors = "".join(f"{key},{key}\n" for key in "abcd")
    (tmp_path / "detectors.csv").write_text(f"detector_id,site_id\n{detectors}")
    (tmp_path / "links.csv").write_text("from_detector,to_detector\na,b\nb,c\nc,d\n")
    region = tmp_path / "region"
    run_command("region", "create", region, "--topology", tmp_path, "--time-zone", "UTC")
    (region / "sites/a/region.toml").unlink()
    (region / "sites/a/region.toml").symlink_to(region / "region.toml")
    with suppress(InputError):
        invoke_site_command("join", region / "sites/a", region / "region.toml", "--yes")
    assert list(read_manifest(region / "region.toml").sites) == list("abcd")

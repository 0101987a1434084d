"""Two sites of each release and their backups open whole. create_region_fixture.py wrote them."""

import json
from contextlib import ExitStack, closing

import pytest

from splitcast.settings.annotations import read_annotations
from splitcast.storage.readings.store import ReadingStore
from tests.compatibility.create_region_fixture import post_csv
from tests.compatibility.support import extract_fixture, move_replica, move_site
from tests.support.cluster import (
    get_json,
    reserve_ports,
    run_command,
    send_request,
    start_command,
    wait_until,
)
from tests.support.replicas import export_readings

for_each_release = pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])


def list_parts(directory):
    with closing(ReadingStore(directory / "state", 60)) as store, store.open_records() as records:
        return [
            layer.content.get_block().values["flow"].tolist()
            for index in records.list_chunk_indexes()
            for layer in records.read_layers(index, records.read_chunk(index))
            if layer.period_s > 0
        ]


def list_change_ids(listing):
    return [change["change_id"] for change in listing["changes"]]


@pytest.mark.parametrize(("site_id", "names"), [("a", ["r1", "r2", "r3"]), ("b", ["b"])])
@for_each_release
def test_site_resumes_with_every_kind_of_record(tmp_path, release, site_id, names):
    expected = extract_fixture(f"{release}-region", tmp_path)[site_id]
    tokens, port = expected["tokens"], reserve_ports(10)
    assert list_parts(tmp_path / names[0]) == [[[5]]]
    move = move_replica if len(names) > 1 else move_site
    sites = [move(tmp_path / name, port, tokens["read"]) for name in names]
    with ExitStack() as stack:
        for site in sites:
            stack.enter_context(start_command("site", "run", site.directory))
        for site in sites:
            forecast = wait_until(lambda each=site: get_json(each, "/v1/forecast"))
            assert forecast["step"] >= expected["step"]
            assert export_readings(site) == expected["export"]
            listed = send_request(site, "/v1/annotations", token=tokens["operator"]).json()
            assert listed["annotations"] == [expected["annotation"]]
        site = sites[0]
        status = wait_until(lambda: get_json(site, "/v1/status"))
        assert status["model_id"] == expected["model_id"]
        assert status["update_count"] >= expected["update_count"]
        page = wait_until(lambda: get_json(site, f"/v1/archive?start={expected['start']}"))
        assert page["entries"][0] == expected["archive_entry"]

        site.write_token = tokens["write"]
        post_csv(site, "", expected["keyed_body"], "first")  # must not overwrite its correction
        assert export_readings(site) == expected["export"]
        changes = json.loads(run_command("site", "changes", site.directory, "--json").stdout)
        assert list_change_ids(changes) == list_change_ids(expected["changes"])
        (deletion,) = (change for change in changes["changes"] if change["deleted"])
        run_command("site", "undo", site.directory, deletion["change_id"])
        restored = set(export_readings(site).splitlines()) - set(expected["export"].splitlines())
        assert sorted(float(row.split(",")[2]) for row in restored) == [5, 6]


@pytest.mark.parametrize("site_id", ["a", "b"])
@for_each_release
def test_backup_restores_a_lost_site(tmp_path, release, site_id):
    expected, directory = extract_fixture(f"{release}-region", tmp_path)[site_id], tmp_path / "new"
    run_command("site", "restore", directory, tmp_path / f"{site_id}.zip", "--restore-access")
    assert run_command("site", "export", directory).stdout == expected["backup_export"]
    assert [item.id for item in read_annotations(directory)] == [expected["annotation"]["id"]]
    assert list_parts(directory) == [[[5]]]


@pytest.mark.parametrize("options", [(), ("--readings-only",)])
@for_each_release
def test_backup_keeps_the_later_post_of_its_site(tmp_path, release, options):
    expected, directory = extract_fixture(f"{release}-region", tmp_path)["b"], tmp_path / "b"
    result = run_command("site", "restore", directory, tmp_path / "b.zip", *options, check=False)
    assert (result.returncode, result.stderr) == ("different.csv" in result.stdout, "")
    assert run_command("site", "export", directory).stdout == expected["export"]

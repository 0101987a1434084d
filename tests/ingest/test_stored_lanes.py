"""Posts and imports with lane_count=all need the lanes that earlier ones have had."""

import json
import time
from contextlib import closing
from io import BytesIO
from types import SimpleNamespace

import pytest

from splitcast.errors import InputError
from splitcast.ingest.service import ReadingService
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.endpoints.readings import post_readings
from tests.cli.test_changes import invoke_command
from tests.cli.test_import_parts import list_flows
from tests.support.readings import START, create_configuration, create_sites, get_cells

OPTIONS = {"lane_column": "lane", "lane_count": "all", "source_interval": "60"}


def format_lanes(lane_count, minute, detector_id="a", quantity="flow"):
    rows = (f"{START + 60 * minute},{detector_id},{lane},5\n" for lane in range(lane_count))
    return f"timestamp,detector_id,lane,{quantity}\n" + "".join(rows)


@pytest.fixture
def store(tmp_path):
    with closing(ReadingStore(tmp_path, 60)) as store:
        yield store


def post_body(store, body, detector_ids="ab", writer=None, **query):
    """Only `store` is shared between posts, as between replicas."""
    service = ReadingService(store, writer or store.apply_operation, store.preview_operation)
    configuration = create_configuration(None, detector_ids)
    call = SimpleNamespace(
        backend=SimpleNamespace(post_configuration=configuration, reading_service=service),
        request=SimpleNamespace(
            headers={}, grant=None, is_bulk=False, arrival_time=time.monotonic()
        ),
        open_body=lambda: BytesIO(body.encode()),
        get_parameters=lambda: OPTIONS | query,
    )
    return json.loads(post_readings(call).partition(b"\r\n\r\n")[2])


def test_post_that_omits_a_lane_gives_no_partial_sum(store):
    post_body(store, format_lanes(2, 0))
    post_body(store, format_lanes(1, 0, "b"))
    assert post_body(store, format_lanes(1, 1))["rejected_by_cause"] == {"incomplete": 1}
    assert post_body(store, format_lanes(1, 2), detector_ids="cba")["accepted"] == 0
    assert post_body(store, format_lanes(1, 2, "b"), detector_ids="cba")["accepted"] == 1
    post_body(store, format_lanes(1, 61))
    expected = {(0, "a"): 10, (0, "b"): 5, (2, "b"): 5, (61, "a"): 5}
    assert get_cells(*store.read_blocks()) == expected
    store.verify_content()


def test_dry_runs_and_other_options_require_no_lanes_of_later_posts(store):
    post_body(store, format_lanes(3, 0), dry_run="true")
    post_body(store, format_lanes(3, 0), lane_count="3")
    post_body(store, format_lanes(3, 0).replace("lane", "class"), lane_column="class")
    assert post_body(store, format_lanes(2, 1))["accepted"] == 2
    assert post_body(store, format_lanes(1, 1, quantity="speed"), quantity="speed")["accepted"] == 1


def test_unchanged_lanes_are_written_every_ten_minutes(store):
    def apply_operation(operation):
        operations.append(operation)
        return store.apply_operation(operation)

    operations = []
    for minute in range(25):
        post_body(store, format_lanes(2, minute), writer=apply_operation)
    assert len(operations) == 25 + 3
    assert post_body(store, format_lanes(1, 24 + 50))["accepted"] == 0


def test_import_that_omits_a_lane_gives_no_partial_sum(tmp_path):
    site, paths = create_sites(tmp_path) / "north", []
    for minute, lane_count in enumerate([2, 1, 1]):
        paths.append(tmp_path / f"{minute}.csv")
        paths[-1].write_text(format_lanes(lane_count, minute))
    options = [f"--{name.replace('_', '-')}={value}" for name, value in OPTIONS.items()]
    invoke_command("import", site, *paths[:2], *options)
    with pytest.raises(InputError, match="lacks a lane"):
        invoke_command("import", site, paths[2], *options)
    assert list_flows(site) == ["10"]
    paths[0].write_text(format_lanes(1, 0) + format_lanes(1, 1).partition("\n")[2])
    invoke_command("import", site, paths[0], paths[2], "--overwrite", *options)  # a corrected file
    assert list_flows(site) == ["5", "5", "5"]


def test_import_that_fills_a_hole_needs_the_lanes_around_it(tmp_path):
    site, path = create_sites(tmp_path) / "north", tmp_path / "lanes.csv"
    options = [f"--{name.replace('_', '-')}={value}" for name, value in OPTIONS.items()]
    for minute in (0, 20):
        path.write_text(format_lanes(2, minute))
        invoke_command("import", site, path, *options)
    path.write_text(format_lanes(1, 10))
    with pytest.raises(InputError, match="lacks a lane"):
        invoke_command("import", site, path, *options)

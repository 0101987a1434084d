"""Text outside a table is a note too: other worksheets, and the keys beside JSON's "readings"."""

import json

import pytest

from splitcast.ingest.samples.doubts import UnstatedDefaultsError
from tests.support.readings import create_parameters, get_cells, parse_body, parse_paths
from tests.support.tables import create_workbook

BERLIN = create_parameters(interval_s=900, time_zone="Europe/Berlin")
STATED = {"time_zone": "Europe/Berlin", "flow_unit": "veh/interval", "quantity": "flow"}
LONG = [["time", "id", "flow"], ["2024-03-14 09:00", "a", 361]]
WIDE = [["time", "a"], ["2024-03-14 09:00", 361]]
EXPECTED = {(0, "a"): 361}


def read_json(outer, **options):
    body = json.dumps({**outer, "readings": [dict(zip(*LONG, strict=True))]})
    return get_cells(parse_body(body, parameters=BERLIN, **options).merge_blocks())


def read_workbook(directory, sheets, **options):
    (path := directory / "counts.xlsx").write_bytes(create_workbook(sheets))
    return get_cells(parse_paths([path], BERLIN, **options)[0].merge_blocks())


@pytest.mark.parametrize(
    "outer",
    [
        {"meta": {"unit": "veh/h"}},
        {"meta": {"timezone": "Helsinki"}},
        {"units": {"flow": "veh/h"}},
        {"columns": [{"name": "flow", "uom": "vph"}]},
        {"title": "Flows in veh/h"},
        {"zone": "UTC"},
        {"yksikko": "ajon/h"},
        {"scale": 10},
    ],
)
def test_outer_json_key_like_a_zone_or_unit_stores_nothing(outer):
    with pytest.raises(UnstatedDefaultsError, match="--ignore-notes"):
        read_json(outer)
    assert read_json(outer, ignore_notes="true") == read_json(outer, **STATED) == EXPECTED


def test_envelope_of_a_feed_refuses_nothing():
    envelope = {
        "generated": "2024-03-14T10:00:00Z",
        "next": "https://example.org/readings?page=2",
        "paging": {"per_page": 100, "total": 1},
        "gateway": "north-7",
        "units": None,
    }
    assert read_json(envelope) == EXPECTED


def test_outer_unit_and_zone_apply_to_every_row():
    assert read_json({"unit": "veh/h", "timezone": "UTC"}) == {(60, "a"): 361 / 4}


@pytest.mark.parametrize(
    ("sheets", "options"),
    [
        ({"Info": [["Flows in veh/h"]], "Data": LONG}, {}),
        ({"Data": LONG, "Info": [["Time zone", "UTC"]]}, {}),
        ({"Info": [["Average speeds"]], "Data": WIDE}, {}),
        ({"Info": [["Flows in veh/h"]], "March": LONG, "April": LONG}, {"sheet": "March"}),
        ({"Flow vph": LONG}, {}),
        ({"Flow": WIDE, "Speeds": WIDE}, {"sheet": "Speeds"}),
    ],
)
def test_other_worksheet_and_the_name_of_a_worksheet_are_notes(tmp_path, sheets, options):
    with pytest.raises(UnstatedDefaultsError, match="--ignore-notes"):
        read_workbook(tmp_path, sheets, **options)
    for remedy in ({"ignore_notes": True}, STATED):
        assert read_workbook(tmp_path, sheets, **options, **remedy) == EXPECTED


@pytest.mark.parametrize(
    ("sheets", "options"),
    [
        ({"Sheet1": WIDE, "Sheet2": []}, {}),
        ({"Flow": WIDE, "Speed (km h)": WIDE}, {"sheet": "Flow"}),
        ({"Info": [["Traffic counts"], ["Main Street", 2]], "Data": LONG}, {}),
    ],
)
def test_plain_worksheets_refuse_nothing(tmp_path, sheets, options):
    assert read_workbook(tmp_path, sheets, **options) == EXPECTED

"""Occupancies under 1 that state no unit."""

from io import BytesIO

import pytest

from splitcast.ingest.request import parse_readings_request
from tests.support.readings import START, create_configuration, create_parameters


def post_row(cells, **query):
    body = BytesIO(f"timestamp,detector_id,flow,speed,occupancy\n{START},a,{cells}\n".encode())
    configuration = create_configuration(create_parameters(interval_s=60))
    return parse_readings_request(body, "text/csv", query, configuration, START + 600)


@pytest.mark.parametrize(
    ("cells", "query", "expected"),
    [
        ("2,100,0.8", {}, 0.008),
        ("120,100,0.8", {"flow_unit": "veh/h"}, 0.008),
        ("2,30,0.8", {"speed_unit": "m/s"}, 0.008),
        ("2,1,0.8", {"speed_unit": "m/s"}, 0.8),
        ("2,100,0.008", {}, 0.008),
        ("2,120,0.3", {}, 0.003),  # as a fraction, each vehicle would be 300 m long
        ("2,100,0.8", {"occupancy_unit": "fraction"}, 0.8),
        ("2,2,0.8", {}, 0.8),  # a queue
        ("12,,0.8", {}, 0.8),
        ("0,,0.8", {}, 0.8),  # a vehicle stands on the detector
    ],
)
def test_flow_and_speed_determine_the_unit(cells, query, expected):
    block = post_row(cells, **query).merge_blocks()
    assert block.values["occupancy"].item() == pytest.approx(expected)


@pytest.mark.parametrize("cells", ["2,,0.8", "2,25,0.8"])
def test_occupancy_that_fits_both_units_is_ignored_and_reported(cells):
    reply = post_row(cells).get_reply()
    assert (reply["accepted"], reply["ignored_values"]) == (1, {"occupancy": 1})


def test_urban_speed_in_meters_per_second_is_no_queue():
    reply = post_row("2,8.3,0.8", speed_unit="m/s").get_reply()
    assert reply["ignored_values"] == {"occupancy": 1}

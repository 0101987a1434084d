"""The typed decoder gives exactly the result of the table reader, for every body that it takes."""

import json
import random

import pytest

from splitcast.errors import InputError
from splitcast.ingest import parser
from splitcast.ingest.formats.native_format import read_native
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.ingest.service import create_submission
from tests.support.readings import NOW, START, create_parameters, parse_body

DETECTOR_IDS = "a", "b", "north/c", "7", "1.5", "flow", "NA", "total", "UTC", "2024-03-14"
ODD_IDS = "x", "", " a", "c", "'a", 7, None
ODD_TIMES = START + 7, NOW + 86_400, 5, "2024-02-30T08:00:00Z", "2024-03-14T08:00:00", "", None
ODD_VALUES = None, None, -1, 1e7, 9999, 65535, 255, 1.24, 970, 0.0, 1e-7, "12", "x", True, -0.0
ODD_VALUES += "0e0", "0e0", "9999e0"
QUERIES = [
    *[{}, {"source_interval": "60"}] * 4,
    *({"source_interval": text} for text in ("20", "300")),
    *({"occupancy_unit": text} for text in ("percent", "fraction")),
    *({"quantity": "speed"}, {"speed_unit": "mph"}, {"time_position": "end"}),
]


def generate_body(choice):
    odd_share = choice.choice([0, 0, 0.02, 0.1])
    names = choice.sample(["flow", "speed", "occupancy"], choice.choice([1, 2, 3, 3]))
    format_time = choice.choice([int, str, format_timestamp])
    step_s, scale = choice.choice([20, 60, 60, 300]), choice.choice([1, 100])

    def select_cell(usual, odd_cells, share=odd_share):
        return choice.choice(odd_cells) if choice.random() < share else usual

    rows = []
    for _ in range(choice.choice([0, 1, 2, 5, 5, 30])):
        timestamp = format_time(START + step_s * choice.randrange(choice.choice([1, 12])))
        usual = {
            "flow": choice.randrange(3) * choice.randrange(900),
            "speed": round(choice.uniform(0, 130), choice.randrange(4)),
            "occupancy": round(scale * choice.random(), 3),
        }
        rows.append(
            {
                "timestamp": select_cell(timestamp, ODD_TIMES),
                "detector_id": select_cell(choice.choice(DETECTOR_IDS), ODD_IDS),
                **{name: select_cell(usual[name], ODD_VALUES, 2 * odd_share) for name in names},
            }
        )
    if choice.random() < 0.5:
        rows = [{key: x for key, x in row.items() if choice.random() >= odd_share} for row in rows]
        return json.dumps({"readings": rows}), "application/json"
    lines = [["timestamp", "detector_id", *names], *(row.values() for row in rows)]
    lines = [",".join("" if cell is None else str(cell) for cell in line) for line in lines]
    ending = choice.choice(["\n", "\r\n"])
    return ending.join(lines) + ending * choice.choice([0, 1, 1, 2]), "text/csv"


def describe_result(body, content_type, parameters, query):
    try:
        readings = parse_body(body, content_type, parameters, DETECTOR_IDS, **query)
    except InputError as error:
        return str(error)
    submission = create_submission(readings)
    contents = [
        (item.period_s, item.block.timestamps.tolist(), item.block.detector_ids, name, x.tobytes())
        for item in submission.contents
        for name, x in item.block.values.items()
    ]
    return readings.get_reply(), contents, repr(vars(submission.posted_rows)), submission[2:]


@pytest.mark.parametrize("seed", range(4))
def test_result_equals_that_of_the_table_reader(monkeypatch, seed):
    choice, sample_sets = random.Random(seed), []

    def record_result(*arguments):
        sample_sets.append(read_native(*arguments))
        return sample_sets[-1]

    for _ in range(500):
        target = choice.choice(["flow", "flow", "speed", "occupancy"])
        parameters = create_parameters(target=target, time_zone="Europe/Berlin")
        arguments = *generate_body(choice), parameters, choice.choice(QUERIES)
        monkeypatch.setattr(parser, "read_native", record_result)
        actual = describe_result(*arguments)
        monkeypatch.setattr(parser, "read_native", lambda *_: None)
        assert actual == describe_result(*arguments), arguments
    assert 150 < sum(item is not None for item in sample_sets) < 400

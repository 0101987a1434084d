import json
import random

import orjson
import pytest

from splitcast.errors import InputError
from tests.support.readings import NOW, START, get_causes, get_cells, parse_body


def parse_rows(*changes, **query):
    rows = [{"timestamp": START, "detector_id": "a", "flow": 1, **change} for change in changes]
    return parse_body(json.dumps({"readings": rows}), "application/json", **query)


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"timestamp": NOW + 60}, "future"),
        ({"timestamp": START + 30}, "misaligned"),
        ({"timestamp": "yesterday"}, "invalid_timestamp"),
        ({"timestamp": "0001-01-01T00:00:00Z"}, "invalid_timestamp"),
        ({"timestamp": None}, "malformed"),
        ({"detector_id": "c\ud800"}, "unknown_detector"),
        ({"flow": -1}, "negative"),
        ({"flow": float("nan")}, "non_finite"),
        ({"flow": 10**400}, "non_finite"),
        ({"flow": "many"}, "non_finite"),
        ({"flow": True}, "non_finite"),
        ({"flow": 1e12}, "too_large"),
        ({"flow": 65535}, "error_code"),
        ({"flow": None}, "missing"),
    ],
)
def test_bad_row_does_not_reject_good_rows(change, cause):
    parsed = parse_rows({"flow": 0}, change, {"detector_id": "b", "flow": "2.5"})
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 0, (0, "b"): 2.5}
    assert get_causes(parsed) == {1: cause}
    assert orjson.loads(orjson.dumps(parsed.get_reply()))["accepted"] == 2


def test_invalid_speed_keeps_the_flow():
    parsed = parse_rows({"flow": 0, "speed": -1})
    assert parsed.merge_blocks().values.keys() == {"flow"}
    assert parsed.get_reply()["ignored_values"] == {"speed": 1}


def test_last_duplicate_wins_per_quantity():
    parsed = parse_rows({"flow": 1, "speed": 50}, {"flow": 2})
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 2}
    assert get_cells(parsed.merge_blocks(), quantity="speed") == {(0, "a"): 50}
    assert parsed.get_reply()["duplicates"] == 1


def test_reply_is_bounded():
    reply = parse_rows(*({"detector_id": f"{index:0500}"} for index in range(2000))).get_reply()
    assert (reply["rejected_count"], len(reply["rejected"])) == (2000, 100)
    assert len(json.dumps(reply)) < 40_000


def test_dry_run_reports_coverage():
    parsed = parse_rows({}, {"timestamp": START + 180}, {"detector_id": "c"}, dry_run="true")
    assert parsed.dry_run
    assert parsed.get_reply()["unknown_detectors"] == ["c"]
    assert parsed.get_reply()["coverage"] == {
        "first": "2024-03-14T08:00:00Z",
        "last": "2024-03-14T08:03:00Z",
        "interval_count": 4,
        "detectors": {"a": 0.5, "b": 0},
    }


@pytest.mark.parametrize("body", ["", "{", "[]", '{"readings": 1}', "[" * 10_000], ids=len)
def test_unusable_json_is_refused(body):
    with pytest.raises(InputError, match="JSON"):
        parse_body(body, "application/json")


@pytest.mark.parametrize(
    "query", [{"dryrun": "1"}, {"time_zone": "Mars"}, {"source_interval": "0"}, {"flow_unit": "x"}]
)
def test_invalid_option_is_named(query):
    with pytest.raises(InputError, match=next(iter(query))):
        parse_rows({}, **query)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    "body",
    [
        "timestamp,detector_id,flow,speed\n1710403200,a,1,50\n2024-03-14T08:00:30Z,a,2,1e30\n",
        'Date;Time;a;b\n14/03/2024;8:00 AM;"1,5";\n14 Mar 2024;08:01;1.200;4\n',
        '{"readings": [{"timestamp": 1710403200, "detector_id": "a", "flow": 1e30}, null]}',
        '<detector><interval begin="0" end="30" id="a" nVehContrib="2" speed="9"/></detector>',
    ],
)
def test_mutated_input_gives_a_reply_or_an_input_error(body):
    generator = random.Random(1)
    for _ in range(400):
        mutated = bytearray(body.encode())
        for _ in range(generator.randint(1, 3)):
            index = generator.randrange(len(mutated))
            replacement = generator.choices(b'0199,;:-."\n\r\0\xff e', k=generator.randint(0, 2))
            mutated[index : index + generator.randint(0, 2)] = replacement
        try:
            parsed = parse_body(bytes(mutated), start=str(START), dry_run="1")
        except InputError:
            continue
        orjson.dumps(parsed.get_reply())
        assert all(0 <= flow <= 6000 for flow in get_cells(parsed.merge_blocks()).values())
        assert all(time % 60 == 0 and time <= NOW for time in parsed.merge_blocks().timestamps)


def test_json_with_too_many_rows_is_refused_before_decoding():
    with pytest.raises(InputError, match="too many JSON values"):
        parse_body('{"readings":[' + "{}," * 250_000, "application/json")


@pytest.mark.parametrize("timestamp", [START, "2024-03-14T08:00:00Z"])
def test_csv_without_line_breaks_is_not_taken_for_a_header(timestamp):
    header = "timestamp,detector_id,flow,speed"
    with pytest.raises(InputError, match="--data-binary"):
        parse_body(f"{header}{timestamp},a,1,50{timestamp},b,2,60", "text/csv")
    assert parse_body(header, "text/csv").accepted_count == 0


def test_an_empty_detector_id_is_malformed():
    parsed = parse_body(f"timestamp,detector_id,flow\n{START},,1\n{START},a,2\n", "text/csv")
    assert get_causes(parsed) == {2: "malformed"}
    assert (parsed.accepted_count, list(parsed.findings.unknown_detectors)) == (1, [])

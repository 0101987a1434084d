import pytest

from splitcast.errors import InputError
from tests.support.readings import START, create_parameters, get_causes, get_cells, parse_body

HEADER = "timestamp,detector_id,flow\n"
LONG = HEADER + "2024-03-14T08:00:00Z,a,12\n2024-03-14T08:01:00Z,b,0\n"
EXPECTED = {(0, "a"): 12, (1, "b"): 0}


@pytest.mark.parametrize(
    "text",
    [
        LONG,
        "\ufeff" + LONG.replace("\n", "\r\n"),
        LONG.replace("\n", "\r").replace(",", "\t"),
        "sep=;\n" + LONG.replace(",", "; ").replace("12", "12,0"),
        "Counts, March\nDate,2024-04-01\n\n" + LONG.replace("\n", ",\n,,\n"),
        LONG.replace(HEADER, "Start Time,Sensor ID,Total Volume\n"),
        LONG.replace("flow", "Flow (veh/h)").replace("12", "720"),
        LONG.replace(HEADER, HEADER + ",,veh/h\n").replace("12", "720"),
        "id,flow,station,date,time,speed_limit\n1,12,a,14.03.2024,8:00,x\n2,0,b,14.03.2024,8:01,x",
        "TIME,A,B\n2024-03-14 08:00,12,\n2024-03-14 08:01,n/a,0\n",
        ",b,a\n2024-03-14 08:01:00,0.0,\n2024-03-14 08:00:00,,12.0\n",
    ],
)
def test_spellings_give_the_same_readings(text):
    parsed = parse_body(text)
    assert (get_cells(parsed.merge_blocks()), get_causes(parsed)) == (EXPECTED, {})
    assert parsed.findings.ignored_counts == {}


def test_column_mapping_zone_and_units():
    parsed = parse_body(
        "Zeit;Ort;Kfz;v;Belegung\n14.03.2024 09:00;a;720;50;12,5\n",
        timestamp_column="Zeit",
        detector_column="Ort",
        flow_column="kfz",
        speed_column="v",
        occupancy_column="Belegung",
        time_zone="Europe/Berlin",
        flow_unit="veh/h",
        speed_unit="mph",
        occupancy_unit="percent",
    )
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 12}
    assert parsed.merge_blocks().values["speed"].item() == pytest.approx(80.4672)
    assert parsed.merge_blocks().values["occupancy"].item() == 0.125


def test_report_of_one_station_uses_the_total_and_not_a_lane():
    parsed = parse_body(
        "5 Minutes,Lane 1 Flow (Veh/5 Minutes),Flow (Veh/5 Minutes),# Lane Points,% Observed\n"
        "04/03/2024 0:00,3,7,2,100\n14/03/2024 1:00,4,9,2,100\n",
        parameters=create_parameters(interval_s=300, time_zone="America/Los_Angeles"),
        detector="a",
    )
    assert get_cells(parsed.merge_blocks()) == {(-10 * 1440, "a"): 7, (0, "a"): 9}


@pytest.mark.parametrize(
    ("delimiter", "flow", "speed", "query", "expected"),
    [
        (",", '"1,200"', "51.5", {}, 1200),
        (";", "1.200", "51,5", {}, 1200),
        (";", "1,250", "51,5", {}, 1.25),
        (";", "1.250", "51.5", {}, 1.25),
        (";", "1\u00a0200", "51", {}, 1200),
        (",", '"1,200"', "51", {"decimal_mark": "."}, 1200),
        (",", '"1,200"', "51", {}, None),
        (";", "1.200", "51", {}, None),
    ],
)
def test_thousands_separator_needs_evidence(delimiter, flow, speed, query, expected):
    rows = [["timestamp", "detector_id", "flow", "speed"], [str(START), "a", flow, speed]]
    parsed = parse_body("\n".join(map(delimiter.join, rows)), **query)
    assert get_cells(parsed.merge_blocks()).get((0, "a")) == expected
    assert expected or "decimal_mark" in parsed.findings.rejections[0].message


def test_error_codes_are_missing_and_never_zero():
    flows = ["-1", "255", "9999", "#DIV/0!", "", "1,5"]
    parsed = parse_body(LONG + "".join(f"{START},b,{flow}\n" for flow in flows), error_codes="255")
    assert get_cells(parsed.merge_blocks()) == EXPECTED
    causes = ["negative", "error_code", "error_code", "non_finite", "missing", "malformed"]
    assert get_causes(parsed) == dict(enumerate(causes, start=4))


def test_line_numbers_and_multiline_cells_across_batches():
    rows = [f'{START + 60 * index},a,{index},"first\nsecond\nthird"\n' for index in range(3000)]
    parsed = parse_body("timestamp,detector_id,flow,note\n" + "".join(rows) + "Total,,9\n")
    assert get_cells(parsed.merge_blocks()) == {(index, "a"): index for index in range(3000)}
    assert get_causes(parsed) == {9002: "invalid_timestamp"}


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ("", "no header row"),
        ("timestamp,flow\n", "--detector "),
        ("timestamp,detector_id,cars\n", "--flow-column"),
        ("timestamp,detector_id,cars,speed\n", "--flow-column"),
        ("time,detector,Lane 1 Flow,Lane 2 Flow\n", "several flow columns"),
        (LONG.encode("utf-16"), "not UTF-8 text; set --encoding"),
        (b"PK\x03\x04", "save it as CSV"),
    ],
)
def test_unusable_table_names_the_cause(body, message):
    with pytest.raises(InputError, match=message):
        parse_body(body)


def test_overlong_line_is_refused():
    with pytest.raises(InputError, match="a line of more than 262,144 characters"):
        parse_body(LONG + "1," * 1_000_000)


def test_request_with_too_many_cells_is_refused_before_padding():
    with pytest.raises(InputError, match="more than 1,000,000 cells"):
        parse_body("time,a" + ",x" * 2000 + "\n1" * 100_000)


@pytest.mark.parametrize("bad_row", [f'{START},b,"4', f'"{START},b,4', "01/02/2024 08:00,b,4"])
def test_unclosed_quote_or_ambiguous_date_rejects_only_its_row(bad_row):
    parsed = parse_body(LONG.replace(HEADER, f"{HEADER}{bad_row}\n"))
    assert get_cells(parsed.merge_blocks()) == EXPECTED
    assert list(get_causes(parsed)) == [2]


@pytest.mark.parametrize(
    ("column", "expected"),
    [("speed", 60), ("speed_mph", 60), ("Speed (km/h)", 37.282), ("speed_kph", 37.282)],
)
def test_stated_unit_is_converted_to_that_of_the_region(column, expected):
    parameters = create_parameters(target="speed", unit="mph")
    parsed = parse_body(f"timestamp,detector_id,{column}\n{START},a,60\n", parameters=parameters)
    assert get_cells(parsed.merge_blocks(), quantity="speed") == {
        (0, "a"): pytest.approx(expected, 1e-4)
    }


def test_stated_unit_is_not_mixed_with_readings_of_an_unspecified_unit():
    parameters = create_parameters(target="speed", unit="unspecified")
    with pytest.raises(InputError, match="cannot convert mph"):
        parse_body(f"timestamp,detector_id,speed_mph\n{START},a,60\n", parameters=parameters)

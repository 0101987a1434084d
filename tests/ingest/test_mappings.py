"""Mappings give exactly the readings that they state, and lanes are summed only when complete."""

import io
import json
import random
import tomllib
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import msgspec
import pytest

from splitcast.cli.source import PARAMETER_PREFIX, pop_description
from splitcast.errors import InputError
from splitcast.ingest.files import parse_files, read_readings_file
from splitcast.ingest.formats import xpath_records
from splitcast.ingest.parser import create_site_parser
from splitcast.ingest.samples.mapping import FeedMapping, read_mapping
from splitcast.ingest.samples.source import Source, SourceDescription, create_description
from tests.support.payloads import (
    CASES,
    MAPPING_DIRECTORY,
    PAYLOAD_DIRECTORY,
    list_values,
    parse_rows,
)
from tests.support.readings import START, create_configuration, create_parameters, parse_body

NOW = 1_800_000_000
TIME = "2024-03-14T08:00:00Z"
DEFAULTS = {
    "format": "json",
    "detector": "id",
    "time": "t",
    "time_position": "start",
    "period": 60,
    "flow": {"value": "n", "unit": "veh/interval"},
}


def parse_document(document, mapping_text="", **fields):
    mapping = msgspec.convert(DEFAULTS | tomllib.loads(mapping_text) | fields, FeedMapping)
    parser = create_site_parser(Source(mapping=mapping), create_configuration(), NOW)
    text = document if isinstance(document, str) else json.dumps(document)
    return parser.parse_stream(io.BytesIO(text.encode()), "input")


def get_values(parsed):
    return list_values(parsed.blocks.load_blocks())


@pytest.mark.parametrize(
    "time",
    ["2024-03-14T08:00:59.999Z", f"{START + 59}700", START + 59.5, "2024-03-14 09:00:59,9+01"],
)
def test_fraction_of_the_last_second_stays_within_its_period(time):
    parsed = parse_document([{"id": "a", "t": time, "n": 3}], time_position="within")
    assert get_values(parsed) == {(START, "a", "flow"): 3}


@pytest.mark.parametrize(("clock", "hour"), [("08:00 PM", 20), ("20:00 PM", 20), ("12:00 AM", 0)])
def test_meridiem_applies_beside_the_directive_for_24_hours(clock, hour):
    rows = [{"id": "a", "t": f"2024-03-14 {clock}", "n": 3}]
    parsed = parse_document(rows, time_format="%Y-%m-%d %H:%M %p", time_zone="UTC")
    assert get_values(parsed) == {(START + 3600 * (hour - 8), "a", "flow"): 3}


def test_every_example_has_a_case():
    assert {path.stem for path in MAPPING_DIRECTORY.iterdir()} == CASES.keys()


@pytest.mark.parametrize("name", CASES)
def test_example_gives_the_expected_rows(name):
    case = CASES[name]
    parameters = create_parameters(time_zone=case["time_zone"], interval_s=case["interval_s"])
    source = Source(mapping=read_mapping(MAPPING_DIRECTORY / f"{name}.toml"))
    parser = create_site_parser(source, create_configuration(parameters, case["detectors"]), NOW)
    results = parse_files(parser, [PAYLOAD_DIRECTORY / file for file in case["files"]])
    blocks = [block for result in results for block in result.blocks.load_blocks()]
    assert list_values(blocks) == parse_rows(case["rows"])


@pytest.mark.parametrize(
    ("document", "mapping_text"),
    [
        ({"id": "a", "t": START, "n": 7}, ""),
        ([{"id": "a", "t": START * 1000, "n": "7"}], ""),
        (
            {"time": TIME, "stations": {"a": {"n": 7}}},
            'records = "items(stations)"\ndetector = "key"\ntime = "_root.time"\n'
            'flow = {value = "value.n", unit = "veh/interval"}',
        ),
        (
            {"id": "a", "times": [TIME], "rates": [42]},
            'records = "zip(times, rates)"\ndetector = "_root.id"\ntime = "_value[0]"\n'
            'flow = {value = "_value[1]", unit = "veh/h", scale = 10}',
        ),
        (
            [{"id": "a", "t": f"/Date({START}000)/", "minutes": 1, "cars": 5, "trucks": 2}],
            'time = "replace(t, \'[^0-9]\', \'\')"\nperiod = "minutes"\nperiod_unit = "minutes"\n'
            'flow = {value = ["cars", "trucks"], unit = "veh/interval"}',
        ),
        (
            '<r xmlns="urn:x"><t>14/03/2024 9:00:41</t><p><id>a</id><n>7,0</n></p></r>',
            'format = "xml"\nrecords = "/r/p"\ntime = "../t"\ntime_position = "within"\n'
            'time_format = "%d/%m/%Y %H:%M:%S"\ntime_zone = "Europe/Madrid"\ndecimal_mark = ","',
        ),
        (
            f'<x:p xmlns:x="urn:x" id="D-a"><x:n>7</x:n><x:t>{TIME}</x:t></x:p>',
            'format = "xml"\nrecords = "//p"\ndetector = "replace(@id, \'D-\', \'\')"\n'
            "where = \"matches(@id, 'D-.')\"",
        ),
        (f"\ufeffid;t;n\r\n\r\na;{TIME};7\r\n", 'format = "csv"'),
        (f"Loops\nid,t,n\na,{TIME},7", 'format = "csv"\nheader_rows = 2'),
    ],
    ids=["object", "array", "keys", "arrays", "classes", "local", "namespace", "csv", "title"],
)
def test_other_shapes(document, mapping_text):
    assert get_values(parse_document(document, mapping_text)) == {(START, "a", "flow"): 7}


def test_zone_abbreviation_selects_the_pass_of_the_repeated_hour():
    document = [
        {"id": "a", "t": f"2024-11-03 01:30 {name}", "n": 1} for name in ("CDT", "CST", "EST")
    ]
    parsed = parse_document(document, time_format="%Y-%m-%d %H:%M %Z", time_zone="America/Chicago")
    assert get_values(parsed) == parse_rows("2024-11-03T06:30Z,a,1 2024-11-03T07:30Z,a,1")
    assert parsed.rejection_counts == {"invalid_timestamp": 1}


def test_records_of_unstated_lanes_are_neither_summed_nor_replaced():
    rows = [{"timestamp": TIME, "detector_id": "a", "flow": flow} for flow in (3, 4)]
    flow = {"value": "flow", "unit": "veh/interval"}
    parsed = parse_document(rows, time="timestamp", detector="detector_id", flow=flow)
    assert not get_values(parsed)
    assert "set the mapping's lane" in parsed.describe_rejections()[0]


@pytest.mark.parametrize("absent_lanes", ["missing", "zero"])
@pytest.mark.parametrize("seed", range(5))
def test_sum_counts_each_lane_once_and_needs_all(seed, absent_lanes):
    generator, rows, expected = random.Random(seed), [], {}
    for minute in range(30):
        for detector_id in "abz":
            time, lanes = START + 60 * minute, []
            for lane in range(3):
                flow, speed = generator.randrange(3), generator.randrange(20, 120)
                state = generator.choices(["valid", "absent", "invalid"], [8, minute > 0, 1])[0]
                row = {"id": detector_id, "t": time, "lane": lane, "n": flow, "v": speed}
                rows += [row | {"ok": state == "valid"}] * (state != "absent") * (1 + lane % 2)
                if state != "absent" or absent_lanes == "missing":
                    lanes.append((flow, speed) if state == "valid" else None)
            if detector_id != "z" and lanes and all(lanes):
                total = expected[time, detector_id, "flow"] = sum(flow for flow, _ in lanes)
                if total:
                    expected[time, detector_id, "speed"] = sum(n * v for n, v in lanes) / total
    generator.shuffle(rows)
    speed = {"value": "v", "unit": "km/h"}
    fields = {"lane": "lane", "lane_count": "all", "absent_lanes": absent_lanes}
    parsed = parse_document(rows, valid="ok", speed=speed, **fields)
    assert get_values(parsed) == pytest.approx(expected)


def test_period_index_dates_the_values_of_an_array():
    document = {"id": "a", "t": TIME, "counts": [1, None, 3]}
    fields = {"records": "counts", "detector": "_root.id", "time": "_root.t"}
    flow = {"value": "_value", "unit": "veh/interval"}
    parsed = parse_document(document, period_index="_index", flow=flow, **fields)
    assert get_values(parsed) == {(START, "a", "flow"): 1, (START + 120, "a", "flow"): 3}
    parsed = parse_document(document, period_index="absent", flow=flow, **fields)
    assert parsed.rejection_counts == {"invalid_timestamp": 3}


def test_stated_lane_count_rejects_a_snapshot_that_lacks_a_lane():
    rows = [{"id": key, "t": TIME, "lane": lane, "n": 2} for key, lane in ("a1", "a2", "b1")]
    parsed = parse_document(rows, lane="lane", lane_count=2)
    assert get_values(parsed) == {(START, "a", "flow"): 4}
    assert parsed.rejection_counts == {"incomplete": 1}


def test_invalid_lane_is_required_beyond_the_stated_count():
    rows = [{"id": "a", "t": TIME, "lane": lane, "n": n} for lane, n in enumerate([2, 2, None])]
    assert get_values(parse_document(rows, lane="lane", lane_count=2)) == {}


@pytest.mark.parametrize("period", [{}, {"source_interval": "60"}, {"period_column": "p"}])
def test_lane_column_sums_the_rows_of_a_table(period):
    body = f"""time,station,lane,volume,speed,occupancy,status,p
        {TIME},a,1,6,100,0.1,ok,60
        {TIME},a,2,2,60,0.3,ok,60
        {TIME},a,2,2,60,0.3,ok,60
        {TIME},b,1,5,90,0.1,ok,60
        {TIME},b,2,5,90,0.1,error,60"""
    parsed = parse_body(body, lane_column="lane", lane_count="2", **period)
    assert get_values(parsed) == parse_rows(f"{TIME},a,8,90,0.2")
    assert parsed.rejection_counts == {"missing": 1, "incomplete": 1}


def test_streamed_document_gives_every_record(monkeypatch):
    monkeypatch.setattr(xpath_records, "BLOCK_SIZE", 1 << 16)
    periods = (
        f'<period t="{START + 60 * index}">\n<p><id>a</id><n>{index % 50}</n></p> text '
        f"<p><id>other</id><n>1</n></p>\n</period>"
        for index in range(5000)
    )
    document = f'<r xmlns="urn:x" period="60">{"".join(periods)}</r>'
    parsed = parse_document(
        document, format="xml", records="//p", time="../@t", period="/r/@period"
    )
    assert get_values(parsed) == {(START + 60 * x, "a", "flow"): x % 50 for x in range(5000)}
    assert parsed.rejection_counts == {"unknown_detector": 5000}


def test_unreadable_line_rejects_only_itself():
    parsed = parse_document(f'{{"id": "a", "t": {START}, "n": 7}}\n{{"id": "b", "t', format="jsonl")
    assert (parsed.accepted_count, parsed.rejection_counts) == (1, {"malformed": 1})


@pytest.mark.parametrize(
    ("document", "fields", "message"),
    [
        ("[]", {"detector": "a..b"}, "detector = 'a..b': invalid JMESPath"),
        ("[{}]", {"detector": "unknown(a)"}, "Unknown function"),
        ('[{"ok": "false"}]', {"where": "ok"}, "must be a comparison"),
        ('[{"id": ["a", "b"]}]', {}, "several values"),
        ("{}\n{}", {}, 'set format = "jsonl"'),
        ("[" * 100_000, {}, "not valid JSON"),
        ("<r/>", {"format": "xml", "records": "//["}, "invalid XPath"),
        ("<r><id/><id/></r>", {"format": "xml", "records": "/r"}, "selects 2 nodes"),
        ("<r a='1'/>", {"format": "xml", "records": "/r/@a"}, "must select elements"),
        ("<r><p/>", {"format": "xml", "records": "//p"}, "not valid XML"),
        ("", {"format": "xml", "records": "//p"}, "not valid XML"),
        ('<!DOCTYPE r [<!ENTITY e "x">]><r/>', {"format": "xml", "records": "/r"}, "entity"),
    ],
    ids=range(12),
)
def test_error_names_the_cause(document, fields, message):
    with pytest.raises(InputError, match=message):
        parse_document(document, **fields)


@pytest.mark.parametrize("records", ["counts[*]", "counts[]", "counts[?@ > `0`]", "@.counts[1:]"])
def test_period_index_refuses_records_that_a_projection_renumbers(records):
    document = {"id": "a", "t": TIME, "counts": [1, None, 3]}
    fields = {"detector": "_root.id", "time": "_root.t", "period_index": "_index"}
    flow = {"value": "_value", "unit": "veh/interval"}
    with pytest.raises(InputError, match="select the array itself"):
        parse_document(document, records=records, flow=flow, **fields)


@pytest.mark.parametrize("fields", [(0, 100), (1, 0), (1, 60)])
@pytest.mark.parametrize("name", ["classes_per_lane", "classes_per_line"])
def test_flanders_detector_that_was_unavailable_has_no_reading(name, fields):
    text = (PAYLOAD_DIRECTORY / CASES[name]["files"][0]).read_text()
    for old, new in {
        "<beschikbaar>1": "<beschikbaar>{}",
        "<beschikbaarheidsgraad>100": "<beschikbaarheidsgraad>{1}",
        '"rekendata": {': '"beschikbaar": "{0}", "rekendata": {{"beschikbaarheidsgraad": "{1}", ',
    }.items():
        text = text.replace(old, new.format(*fields))
    source = Source(mapping=read_mapping(MAPPING_DIRECTORY / f"{name}.toml"))
    parser = create_site_parser(source, create_configuration(None, CASES[name]["detectors"]), NOW)
    parsed = parser.parse_stream(io.BytesIO(text.encode()), "input")
    assert (get_values(parsed), parsed.rejection_counts.get("missing")) == ({}, 20)


@pytest.mark.parametrize(("ends", "flow"), [(["00:29"], None), (["00:29", "00:59"], 10)])
def test_range_that_is_shorter_than_the_period_is_a_part(ends, flow):
    times = [f"{TIME[:14]}00:{30 * index:02}Z/{TIME[:14]}{end}Z" for index, end in enumerate(ends)]
    parsed = parse_document([{"id": "a", "t": time, "n": 5} for time in times])
    assert get_values(parsed).get((START, "a", "flow")) == flow


def test_delimiters_within_quotes_are_not_counted():
    parsed = parse_document(f'id;t;n;shape\na;{TIME};5;"{"1," * 20}"\n', format="csv")
    assert get_values(parsed) == {(START, "a", "flow"): 5}


@pytest.mark.parametrize("declaration", ["", '<?xml version="1.0" encoding="utf-16"?>'])
def test_encoding_option_applies_to_xml(declaration):
    mapping = msgspec.convert(DEFAULTS | {"format": "xml", "records": "//r"}, FeedMapping)
    source = Source(mapping=mapping, encoding="cp1252")
    text = f"{declaration}<rows><r><id>ä</id><t>{TIME}</t><n>5</n></r></rows>"
    parser = create_site_parser(source, create_configuration(None, ["ä"]), NOW)
    parsed = parser.parse_stream(io.BytesIO(text.encode("cp1252")), "input")
    assert get_values(parsed) == {(START, "ä", "flow"): 5}


@pytest.mark.parametrize("name", ['"Old Main St', '"Old\nMain St"', '5" pipe'])
def test_quote_in_a_csv_cell_hides_no_later_row(name):
    rows = (f"a,{START + 60 * x},{x},{name if x == 1 else 'Main St'}\n" for x in range(5))
    parsed = parse_document("id,t,n,name\n" + "".join(rows), format="csv")
    assert list(get_values(parsed).values()) == list(range(5))


def test_later_csv_header_applies_to_the_rows_after_it():
    text = f"id,t,n,speed\na,{START},5,80\nid,t,speed,n\na,{START + 60},80,6\n"
    assert list(get_values(parse_document(text, format="csv")).values()) == [5, 6]


@pytest.mark.parametrize("position", ["within", "after"])
def test_unaligned_local_times_have_both_passes_of_a_repeated_hour(position):
    start, zone = int(datetime(2025, 10, 25, 23, tzinfo=UTC).timestamp()), ZoneInfo("Europe/Berlin")
    times = [datetime.fromtimestamp(start + 60 * index + 20, zone) for index in range(240)]
    records = [{"id": "a", "t": f"{time:%F %T}", "n": index} for index, time in enumerate(times)]
    parsed = parse_document(records, time_position=position, time_zone=zone.key)
    first = start - 60 * (position == "after")
    assert get_values(parsed) == {(first + 60 * x, "a", "flow"): x for x in range(240)}


def test_later_date_proves_the_order_of_earlier_ones():
    records = [{"id": "a", "t": f"{day:02}/11/2025 08:00", "n": day} for day in range(1, 31)]
    assert list(get_values(parse_document(records)).values()) == list(range(1, 31))


def test_dotted_dates_with_the_month_first_need_the_date_order():
    text = "timestamp,detector_id,flow\n03.12.2024 08:00,a,1\n03.13.2024 08:00,a,2\n"
    with pytest.raises(InputError, match="date_order"):
        parse_body(text)
    assert parse_body(text, date_order="mdy").accepted_count == 2


def test_index_among_siblings_continues_across_blocks(monkeypatch):
    monkeypatch.setattr(xpath_records, "BLOCK_SIZE", 1 << 16)
    counts = "".join(f"<n>{index % 50}</n>{' ' * 100}" for index in range(2000))
    fields = {"records": "//n", "detector": "../@id", "time": "../@t", "format": "xml"}
    fields |= {"period_index": "count(preceding-sibling::*)"}
    flow = {"value": ".", "unit": "veh/interval"}
    parsed = parse_document(f'<s id="a" t="{TIME}">{counts}</s>', flow=flow, **fields)
    assert get_values(parsed) == {(START + 60 * x, "a", "flow"): x % 50 for x in range(2000)}


def test_option_that_a_mapping_would_ignore_is_refused():
    source = Source(mapping=msgspec.convert(DEFAULTS, FeedMapping))
    assert create_description({"encoding": "cp1252", "flow_unit": None}, source).encoding
    with pytest.raises(InputError, match="--flow-unit"):
        create_description({"flow_unit": "veh/h"}, source)


def test_option_of_a_source_file_that_a_mapping_would_ignore_is_refused(tmp_path):
    (path := tmp_path / "source.toml").write_text('flow_unit = "veh/h"\n')
    options = {PARAMETER_PREFIX + name: None for name in SourceDescription.__struct_fields__}
    options |= {"source": str(path), "mapping": MAPPING_DIRECTORY / "classes_per_lane.toml"}
    with pytest.raises(InputError, match="--flow-unit"):
        pop_description(options)


def test_longer_period_of_a_mapping_is_divided_in_any_file(tmp_path):
    records = [{"id": "a", "t": START + 300 * index, "n": 10} for index in range(2)]
    (path := tmp_path / "flows.json").write_text(json.dumps(records))
    source = Source(mapping=msgspec.convert(DEFAULTS | {"period": 300}, FeedMapping))
    block, _ = read_readings_file(path, target="flow", description=source, interval_s=60)
    assert block.values["flow"].ravel().tolist() == [2] * 10


@pytest.mark.parametrize(
    ("fault", "minutes"), [({"lane": None}, [1]), ({"t": "8 pm"}, []), ({"t": "Total"}, [0, 1])]
)
def test_rejected_class_does_not_count_as_zero(fault, minutes):
    records = [{"id": "a", "t": START + 60 * x, "lane": "truck", "n": 5} for x in range(2)]
    records.append({"id": "a", "t": START, "lane": "car", "n": 50} | fault)
    parsed = parse_document(records, lane="lane", lane_count="all", absent_lanes="zero")
    assert get_values(parsed) == {(START + 60 * minute, "a", "flow"): 5 for minute in minutes}


@pytest.mark.parametrize(("zone", "offset_s"), [(None, 0), ("Europe/Berlin", 3600)])
def test_literal_z_of_a_time_format_is_utc(zone, offset_s):
    configuration = create_configuration(create_parameters(time_zone="Europe/Berlin"))
    fields = DEFAULTS | {"time_format": "%Y-%m-%dT%H:%M:%SZ", "time_zone": zone}
    parser = create_site_parser(
        Source(mapping=msgspec.convert(fields, FeedMapping)), configuration, NOW
    )
    parsed = parser.parse_stream(
        io.BytesIO(json.dumps({"id": "a", "t": TIME, "n": 5}).encode()), "input"
    )
    assert get_values(parsed) == {(START - offset_s, "a", "flow"): 5}


def test_range_that_ends_a_little_early_has_the_stated_period():
    parsed = parse_document([{"id": "a", "t": f"{TIME}/{TIME[:17]}57Z", "n": 5}])
    assert get_values(parsed) == {(START, "a", "flow"): 5}


def test_title_with_the_id_does_not_make_each_row_a_header():
    parsed = parse_document(f"a,,\nid,t,n\na,{TIME},5\n", format="csv", header_rows=2)
    assert get_values(parsed) == {(START, "a", "flow"): 5}


def test_records_that_count_their_siblings_are_still_streamed(monkeypatch):
    monkeypatch.setattr(xpath_records, "BLOCK_SIZE", 1 << 16)
    monkeypatch.setattr("splitcast.ingest.formats.xml_stream.MAX_TREE_ELEMENT_COUNT", 10_000)
    rows = (f'<r id="a" t="{START + 60 * x}"><l k="1">2</l><l k="2">3</l></r>' for x in range(5000))
    fields = {"records": "//l", "detector": "../@id", "time": "../@t", "format": "xml"}
    fields |= {
        "lane": "@k",
        "lane_count": "count(../l)",
        "flow": {"value": ".", "unit": "veh/interval"},
    }
    assert (
        list(get_values(parse_document(f"<s>{''.join(rows)}</s>", **fields)).values()) == [5] * 5000
    )


@pytest.mark.parametrize(
    ("tag", "fault"),
    [
        ("vehicleFlow", "<dataError>true</dataError>"),
        ("siteMeasurements", "<measurementEquipmentFault/>"),
    ],
)
def test_datex_mapping_omits_a_flow_with_a_fault(tag, fault):
    case = CASES[name := "datex2_without_table"]
    text = (PAYLOAD_DIRECTORY / case["files"][0]).read_text().replace(f"<{tag}>", f"<{tag}>{fault}")
    source = Source(mapping=read_mapping(MAPPING_DIRECTORY / f"{name}.toml"))
    configuration = create_configuration(create_parameters(interval_s=300), case["detectors"])
    parsed = create_site_parser(source, configuration, NOW).parse_stream(
        io.BytesIO(text.encode()), "input"
    )
    assert not any(quantity == "flow" for _, _, quantity in get_values(parsed))


def test_hong_kong_mapping_omits_the_misdated_minute_after_midnight():
    case = CASES[name := "periods_and_lanes"]
    text = (PAYLOAD_DIRECTORY / case["files"][0]).read_text().replace(">18:26:", ">00:00:")
    source = Source(mapping=read_mapping(MAPPING_DIRECTORY / f"{name}.toml"))
    parser = create_site_parser(source, create_configuration(None, case["detectors"]), NOW)
    assert not get_values(parser.parse_stream(io.BytesIO(text.encode()), "input"))

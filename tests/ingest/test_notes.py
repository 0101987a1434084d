"""A title, a footer or a line between the rows never sets a value."""

import csv
import io
import random
import re
import shlex
import tomllib
from pathlib import Path

import pytest

from splitcast.errors import InputError
from splitcast.ingest.formats import csv_cells
from splitcast.ingest.samples.doubts import UnstatedDefaultsError
from splitcast.ingest.samples.samples import QUANTITIES
from tests.support.readings import START, create_parameters, get_cells, parse_paths
from tests.support.tables import DAY, create_workbook, describe_refusal, parse_table

NOTES = tomllib.loads((Path(__file__).parent / "samples/notes.toml").read_text("utf-8"))
BERLIN = create_parameters(interval_s=900, time_zone="Europe/Berlin")
LONG, WIDE = "time,id,flow / @ 09:00,a,360", "time,a / @ 09:00,360"
DAILY, UNDATED = "date,id,09:00,09:15 / @,a,360,", "id,09:00,09:15 / a,360,"
STATED = {"time_zone": "Europe/Berlin", "flow_unit": "veh/interval", "quantity": "flow"}
WORDS = [
    "qux",
    "not",
    "No",
    "peak",
    "Site",
    "a",
    "12",
    "12.5",
    "7%",
    "10:00",
    "2024",
    "ä",
    "(",
    "-",
]


def read_flows(text, **options):
    return get_cells(parse_table(text, BERLIN, **options).merge_blocks())


def create_table(generator, shape):
    """Return a header and its rows, which state neither a zone nor a unit."""
    clocks = [f"{8 + index // 4:02}:{index % 4 * 15:02}" for index in range(8)]
    if shape == "daily":
        rows = [[DAY, key, *(generator.randrange(900) for _ in clocks)] for key in "ab"]
        return [["date", "id", *clocks], *rows]
    has_date = generator.random() < 0.5
    times = [[DAY, clock] if has_date else [f"{DAY} {clock}"] for clock in clocks]
    labels = ["date", "time"] if has_date else ["time"]
    if shape == "wide":
        rows = [[*time, generator.randrange(900), generator.randrange(900)] for time in times]
        return [[*labels, "a", "b"], *rows]
    rows = [
        [*time, key, generator.randrange(300, 900), generator.randrange(90), 0.25]
        for time in times
        for key in "ab"
    ]
    rows = [[*labels, "id", *QUANTITIES], *rows]
    order = generator.sample(range(len(rows[0])), len(rows[0]))
    return [[row[index] for index in order] for row in rows]


def create_note(generator, kind):
    """Return the cells of a note of this kind, among random words."""
    words = generator.sample(WORDS, generator.randrange(4))
    words.insert(generator.randint(0, len(words)), generator.choice(NOTES[kind]))
    text = generator.choice([" ; ", ",", " | "]).join(words)
    return [""] * generator.choice([0, 0, 0, 1, 2, 7]) + text.split(",")


def read_file(path, rows, **options):
    if path.suffix == ".xlsx":
        path.write_bytes(create_workbook({"Counts": rows}))
    else:
        csv.writer(text := io.StringIO()).writerows(rows)
        path.write_text(text.getvalue(), "utf-8")
    block = parse_paths([path], BERLIN, **options)[0].merge_blocks()
    return {quantity: get_cells(block, quantity=quantity) for quantity in QUANTITIES}


@pytest.mark.parametrize("suffix", [".csv", ".xlsx"])
@pytest.mark.parametrize("shape", ["long", "wide", "daily"])
@pytest.mark.parametrize("seed", range(4))
def test_note_changes_no_value_and_a_zone_or_unit_stores_nothing(tmp_path, seed, shape, suffix):
    generator, path = random.Random(f"{seed}{shape}{suffix}"), tmp_path / f"counts{suffix}"
    all_stated = {**STATED, "speed_unit": "km/h", "occupancy_unit": "fraction"}
    for _ in range(40):
        rows, kind = create_table(generator, shape), generator.choice(list(NOTES))
        expected = read_file(path, rows)
        index = generator.choice([0, 1, len(rows), generator.randint(1, len(rows))])
        note = create_note(generator, kind)
        if index == 1 and " " not in "".join(note):  # a bare unit under the header is a label
            continue
        rows.insert(index, note)
        if generator.random() < 0.5:
            rows = [row + [""] * (max(map(len, rows)) - len(row)) for row in rows]
        try:
            actual = read_file(path, rows)
        except UnstatedDefaultsError:
            pass
        else:
            assert (kind, actual) == ("plain", expected), (index, note)
        for options in ({"ignore_notes": True}, all_stated):
            assert read_file(path, rows, **options) == expected, (index, note)


@pytest.mark.parametrize("template", ["{0} / {1}", "{1} / {0}", "{1} / {0} / {1}"])
@pytest.mark.parametrize("kind", NOTES)
def test_only_a_zone_or_unit_refuses_a_long_table(kind, template):
    for note in NOTES[kind]:
        text = template.format(note, LONG)
        if kind == "plain":
            assert read_flows(text) == {(0, "a"): 360}, note
            continue
        option = "--time-zone" if kind == "zone" else "--flow-unit"
        assert option in describe_refusal(text, parameters=BERLIN), note


@pytest.mark.parametrize("table", [WIDE, DAILY])
@pytest.mark.parametrize("template", ["{0} / {1}", "{1} / {0}"])
@pytest.mark.parametrize("note", ["Keskinopeus", "Speed output", "Main Street", "Page 1 of 3"])
def test_any_note_refuses_a_wide_or_daily_table(table, template, note):
    with pytest.raises(UnstatedDefaultsError) as error:
        read_flows(template.format(note, table))
    assert error.value.options == list(STATED)
    for missing in STATED:
        options = {name: value for name, value in STATED.items() if name != missing}
        with pytest.raises(UnstatedDefaultsError, match=missing):
            read_flows(template.format(note, table), **options)


def test_refusal_quotes_the_note_and_shows_the_rows_and_the_options():
    assert describe_refusal(f"Flows in veh/h / {WIDE}", parameters=BERLIN).split("\n  ")[1:] == [
        "note: 'Flows in veh/h'",
        "defaults: time_zone=Europe/Berlin, flow_unit=veh/interval, quantity=flow",
        "would store: 2024-03-14T08:00:00Z 'a' flow 360",
        "If the defaults are right, add --ignore-notes (query parameter ignore_notes).",
        "Otherwise set --time-zone (query parameter time_zone) and --flow-unit (query parameter "
        "flow_unit) and --quantity (query parameter quantity).",
    ]


@pytest.mark.parametrize(
    ("table", "options"),
    [
        ("time,id,flow (veh/h) / @T08:00Z,a,360", {}),
        ("time,id,flow,tz,unit / @ 08:00,a,360,UTC,veh/h", {}),
        ("time,id,flow / UTC,,veh/h / @ 08:00,a,360", {}),
        ("time,id,flow / Unit,,veh per hour / @T08:00Z,a,360", {}),
        (f"time,a (veh/h) / {START},360", {}),
        ("date,id,08:00,08:15 / UTC,,veh/h,veh/h / @,a,360,", {}),
        ("time (UTC),a (flow) / @ 08:00,360", {"flow_unit": "veh/h"}),
        (WIDE, {**STATED, "flow_unit": "veh/h"}),
        (UNDATED, {**STATED, "flow_unit": "veh/h", "start": DAY}),
    ],
)
def test_notes_of_a_table_that_states_everything_are_only_quoted(table, options):
    parsed = parse_table(f"Times in EST / {table} / Speeds,mph", BERLIN, **options)
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 90}
    assert parsed.get_reply()["notes"] == ["Times in EST", "Speeds, mph"]


def test_option_settles_the_notes_of_its_kind_in_a_long_table():
    assert read_flows(f"Times in UTC / {LONG}", time_zone="UTC") == {(60, "a"): 360}
    assert read_flows(f"Flows in veh/h / {LONG}", flow_unit="veh/h") == {(0, "a"): 90}
    assert "--flow-unit" in describe_refusal(f"UTC / {LONG} / In veh/h", time_zone="UTC")
    assert "--time-zone" in describe_refusal(f"UTC / {LONG} / In veh/h", flow_unit="veh/h")


@pytest.mark.parametrize("title", ["Huolto 2024-01-20", "Counted on @", "Date,@"])
def test_title_dates_no_daily_table(title):
    text = f"{title} / {UNDATED}"
    assert re.search("--date-column.*--start.*2024-0", describe_refusal(text, ignore_notes="true"))
    assert read_flows(text, start=DAY, ignore_notes="true") == {(0, "a"): 360}


def test_label_dates_a_daily_table():
    assert read_flows("Name|Date: @,09:00,09:15 / a,360,") == {(0, "a"): 360}
    assert "--start" in describe_refusal("Export date: @,09:00,09:15 / a,360,")
    assert "--start YYYY-MM-DD" in describe_refusal(UNDATED, start=f"{DAY}T00:00+03:00")


def test_footer_refuses_a_daily_table_without_a_date_column():
    assert "'Keskinopeus'" in describe_refusal(f"{UNDATED} / Keskinopeus", start=DAY)


@pytest.mark.parametrize(
    "text",
    [
        f"{WIDE} / Total,360",
        f"{WIDE} / not-a-time,5",
        f"{LONG} / UTC,a,5",
        f"{LONG} / not-a-time,other,5",
    ],
)
def test_total_or_corrupt_time_rejects_only_its_row(text):
    parsed = parse_table(text, BERLIN)
    assert (parsed.accepted_count, parsed.rejection_counts) == (1, {"invalid_timestamp": 1})


@pytest.mark.parametrize("footer", ["Total,,1631,1.2", "Mean,,407.75,30"])
def test_total_row_decides_no_unit_of_occupancy(tmp_path, footer):
    rows = [["time", "id", "flow", "occupancy"], [f"{DAY} 09:00", "a", 410, 0.21]]
    values = read_file(tmp_path / "counts.csv", [*rows, footer.split(",")])
    assert values["occupancy"] == {(0, "a"): pytest.approx(0.21)}


def test_note_proves_nothing_about_the_cells():
    table = "time,id,flow,occupancy,tz / @ 09:00,a,361.240,0.5,"
    for note in ('Mean,,"12,5",,', "Share,,,12%,", "Server,,,,UTC"):
        block = parse_table(f"{table} / {note}", BERLIN, ignore_notes="true").merge_blocks()
        assert get_cells(block) == {(0, "a"): pytest.approx(361.24)}
        assert block.values["occupancy"] == 0.5


@pytest.mark.parametrize(("unit", "row_count"), [("veh/h", 2), ("veh/min", 1)])
def test_later_header_must_have_the_same_unit_row(unit, row_count):
    header = "time,id,flow / UTC,,"
    text = f"{header}veh/h / @ 08:00,a,360 / {header}{unit} / @ 08:15,a,360"
    assert list(read_flows(text).values()) == [90] * row_count


@pytest.mark.parametrize(
    "text",
    [
        "id,time,flow / a,@ 09:00,360 / Exported,2024-06-16 10:00,UTC",
        "date,time,a / @,09:00,360 / Exported,2024-06-16 10:00,UTC",
        "time,a,, / ,,,veh/h / @ 09:00,360,,",
        "flow,time,id / Flow in veh/h / 360,@ 09:00,a",
    ],
)
def test_note_that_resembles_a_row_or_a_label_is_refused(text):
    with pytest.raises(UnstatedDefaultsError):
        read_flows(text)
    assert read_flows(text, ignore_notes="true") == {(0, "a"): 360}


def test_footer_after_a_table_with_other_columns_is_a_note():
    text = f"{LONG} / Date,Detector,Total volume / @,a,360 / All times in UTC"
    assert "--time-zone" in describe_refusal(text)


@pytest.mark.parametrize("has_arrow", [True, False])
@pytest.mark.parametrize("index", [1, 3000, 6001])
def test_note_in_a_large_file_is_found(tmp_path, monkeypatch, has_arrow, index):
    monkeypatch.setattr(csv_cells, "find_spec", lambda _: has_arrow)
    rows = [["time", "id", "flow", "x"], *([START - 900 * n, "a", 9, n] for n in range(6000))]
    rows.insert(index, ["4711", "", "", "15-minute flows in veh/h"])
    with pytest.raises(UnstatedDefaultsError, match="15-minute flows"):
        read_file(tmp_path / "counts.csv", rows)


def test_note_after_many_others_is_not_missed():
    notes = " / ".join(f"Page {index}" for index in range(12_000))
    with pytest.raises(UnstatedDefaultsError):
        read_flows(f"{LONG} / {notes} / Flows in veh/h")


def create_rows(label, value, is_wide=False):
    header, cells = (["a"], [360]) if is_wide else (["detector_id", "flow"], ["a", 360])
    times = (f"{DAY} 09:{minute:02}" for minute in (0, 15))
    return [["time", *header, label], *([time, *cells, value] for time in times)]


@pytest.mark.parametrize("is_wide", [False, True])
@pytest.mark.parametrize("suffix", [".csv", ".xlsx"])
@pytest.mark.parametrize(
    ("label", "value"),
    [
        ("yksikko", "ajon/h"),
        ("aikavyohyke", "UTC"),
        ("kesto", 60),
        ("qux, it's", "quux"),
        ("Comment", "flows in veh/h"),
    ],
)
def test_constant_column_refuses_a_file_until_it_is_named(tmp_path, label, value, suffix, is_wide):
    path, rows = tmp_path / f"counts{suffix}", create_rows(label, value, is_wide)
    rows.append(["Total", 720, "", "x"][: len(rows[0])])
    with pytest.raises(UnstatedDefaultsError, match="has only the value") as error:
        read_file(path, rows, ignore_notes=True)
    [names] = shlex.split(re.search(r"--ignore-columns (.*?) \(query", str(error.value))[1])
    stated = STATED | ({"source_interval": 900} if label == "kesto" else {})
    for options in ({"ignore_columns": names, "ignore_notes": True}, stated):
        assert read_file(path, rows, **options)["flow"] == {(0, "a"): 360, (15, "a"): 360}


@pytest.mark.parametrize(
    ("label", "value"),
    [
        ("Station Name", "Main Street"),
        ("Direction", "NB"),
        ("lane", 1),
        ("# Lane Points", 2),
        ("Day Type", 1),
        ("latitude", 48.1),
        ("Remarks", "checked"),
        ("stored_flow", 7),
        ("qux", "n/a"),
        ("qux", "2024-06-01T10:00:00Z"),
    ],
)
def test_descriptive_constant_column_needs_no_option(tmp_path, label, value):
    assert len(read_file(tmp_path / "counts.csv", create_rows(label, value))["flow"]) == 2


def test_status_of_an_ignored_constant_column_rejects_no_row(tmp_path):
    header = ["timestamp", "detector_id", "n1", "n1 status", "n2", "n2 status"]
    path, rows = tmp_path / "counts.csv", [header, [START, "a", 5, "ok", 7, "bad"]]
    with pytest.raises(UnstatedDefaultsError, match="--ignore-columns n2 "):
        read_file(path, rows, flow_column="n1")
    assert read_file(path, rows, flow_column="n1", ignore_columns="n2")["flow"] == {(0, "a"): 5}


def test_column_that_varies_after_the_first_rows_is_not_constant(tmp_path):
    rows = [[START - 900 * index, "a", 9, int(index == 999)] for index in range(1000)]
    assert read_file(tmp_path / "counts.csv", [["time", "id", "flow", "qux"], *rows])["flow"]


def test_zeros_of_another_operator_refuse_no_wide_table(tmp_path):
    assert len(read_file(tmp_path / "counts.csv", create_rows("other", 0, True))["flow"]) == 2


@pytest.mark.parametrize("cells", ["yksikko,ajon/h", "qux,UTC", "kesto,60"])
def test_constant_column_like_a_zone_or_unit_refuses_a_request(cells):
    label, value = cells.split(",")
    text = f"time,id,flow,{label} / @ 09:00,a,360,{value}"
    assert f"--ignore-columns {label}" in describe_refusal(text)
    assert read_flows(text, ignore_columns=label) == {(0, "a"): 360}


@pytest.mark.parametrize("cells", ["battery,97%", "sequence,60", "firmware,v2", "hour,9"])
def test_other_column_of_a_single_row_refuses_no_request(cells):
    label, value = cells.split(",")
    assert read_flows(f"timestamp,id,flow,{label} / @ 09:00,a,360,{value}") == {(0, "a"): 360}


def test_unreadable_times_are_reported_before_notes():
    with pytest.raises(InputError, match="--date-order"):
        read_flows("Main Street / time,a / 03/04/2024 08:00,1")


@pytest.mark.parametrize("label", ["unit", "flow_unit"])
@pytest.mark.parametrize("value", ["Kfz pro Stunde", "x10", "hundreds", "PCU"])
def test_unit_column_with_an_unknown_rate_or_scale_stores_nothing(label, value):
    text = f"time,id,flow,{label} / @ 09:00,a,361,{value}"
    assert "--flow-unit" in describe_refusal(text)
    assert read_flows(text, flow_unit="veh/interval") == {(0, "a"): 361}


@pytest.mark.parametrize("value", ["Unit 7", "RTU-12", "mph", "vehicles"])
def test_unit_column_with_a_device_or_the_unit_of_another_quantity_refuses_nothing(value):
    assert read_flows(f"time,id,flow,unit / @ 09:00,a,361,{value}") == {(0, "a"): 361}


def test_constant_duration_refuses_an_input_until_its_period_is_stated():
    text = "time,id,flow,kesto / @ 09:00,a,360,60"
    assert "--source-interval" in describe_refusal(text, parameters=BERLIN, **STATED)
    expected = {(minute, "a"): 90 for minute in range(0, 60, 15)}
    assert read_flows(text, source_interval="3600", **STATED) == expected

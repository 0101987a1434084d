"""Known readings, written in random forms, come back exactly, and every bad row is counted."""

import csv
import io
import json
import random
from datetime import UTC, datetime, timedelta, timezone
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from splitcast.ingest.formats.csv_export import find_required_columns, write_csv
from splitcast.ingest.samples.samples import QUANTITIES
from splitcast.schema.readings import ReadingBlock
from tests.support.readings import START, create_parameters, get_cells, parse_paths
from tests.support.tables import create_workbook

REGION_ZONE = "Europe/Berlin"
ZONES = {
    "": ZoneInfo(REGION_ZONE),
    "UTC": UTC,
    "UTC + 3": timezone(timedelta(hours=3)),
    "Etc/GMT-1": timezone(timedelta(hours=1)),
    "US/Eastern": ZoneInfo("America/New_York"),
    "Europe/London": ZoneInfo("Europe/London"),
}
IANA_NAMES = {"UTC + 3": "Etc/GMT-3"}
FIRST_TIMES = ["2024-03-14T20:00Z", "2024-03-30T23:00Z", "2024-07-20T21:00Z", "2024-10-26T23:00Z"]
TIME_FORMATS = ["%Y-%m-%d %H:%M", "%d.%m.%Y %H:%M:%S", "%m/%d/%Y %I:%M %p", "%d-%b-%Y %H:%M"]
UNIT_SECONDS = {"": None, "veh/h": 3600, "vph": 3600, "veh/min": 60}
TITLES = [
    ["Traffic count report"],
    ["AADT (veh/day)", 14200],
    ["Peak hour (veh/h): 1180"],
    ["Export time (UTC): 2024-12-02 10:00"],
    ["From", "08:00", "To", "12:00"],
    ["Station", "a", "Date", "2024-06-01", "Volume", 3840],
    [],
]


def create_records(generator, interval_s):
    """Return (Unix time, period, id, count, fault) for five hours, and the readings they give."""
    first = int(datetime.fromisoformat(generator.choice(FIRST_TIMES)).timestamp())
    period_s, fault_share = generator.choice([interval_s, 300]), generator.choice([0, 0.02, 0.2])
    records, flows = [], {}
    for time in range(first, first + 5 * 3600, period_s):
        for key in "ab":
            count = generator.randrange(100) * 60 + 15 * (period_s < 3600)  # unlike a rate
            fault = generator.random() < fault_share and generator.choice(["flag", "x", -1, 9999])
            records.append((time, period_s, key, count, fault))
            cell = (time // interval_s * interval_s - START) / 60, key
            flows[cell] = flows.get(cell, 0) + (np.nan if fault else count)
    return records, {cell: flow for cell, flow in flows.items() if not np.isnan(flow)}


def create_rows(generator, records, is_json):
    """Return the title, the rows as dicts, and the options that state what the title says."""
    zone, unit = generator.choice(list(ZONES)), generator.choice(list(UNIT_SECONDS))
    locations = ["label", "column"] if is_json else ["label", "column", "title"]
    zone_location, unit_location = (text and generator.choice(locations) for text in (zone, unit))
    title = generator.sample(TITLES, generator.randrange(4))
    title += [[f"Time zone: {zone}"]] * (zone_location == "title")
    title += [[f"Flows in {unit}"]] * (unit_location == "title")
    generator.shuffle(title)
    options = {"ignore_notes": True} if title else {}
    options |= {"time_zone": IANA_NAMES.get(zone, zone)} if zone_location == "title" else {}
    options |= {"flow_unit": unit.replace("vph", "veh/h")} if unit_location == "title" else {}
    time_label = generator.choice(["Timestamp", "start_time", "End Time"])
    is_end = time_label == "End Time"
    time_label += f" ({zone})" * (zone_location == "label")
    unit_suffix = f" ({unit})" * (unit_location == "label")
    id_label, flow_label = map(generator.choice, (["detector_id", "Sensor"], ["flow", "Volume"]))
    time_format, has_date = generator.choice(TIME_FORMATS), generator.random() < 0.5
    is_wide, rows = not is_json and generator.random() < 0.4, {}
    for time, period_s, key, count, fault in records:
        text = f"{datetime.fromtimestamp(time + period_s * is_end, ZONES[zone]):{time_format}}"
        date, clock = text.split(" ", 1)
        row = {"Date": date, time_label: clock} if has_date else {time_label: text}
        row |= {"time_zone": zone} if zone_location == "column" else {}
        row |= {"unit": unit} if unit_location == "column" else {}
        row |= {} if is_wide else {id_label: key}
        value = count * (UNIT_SECONDS[unit] or period_s) // period_s
        row[(key if is_wide else flow_label) + unit_suffix] = (fault != "flag" and fault) or value
        row[f"{key} status" if is_wide else "status"] = "fault" if fault == "flag" else "ok"
        rows.setdefault(time if is_wide else (time, key), {}).update(row)
    return title, list(rows.values())[:: generator.choice([1, 1, -1])], options


def encode_table(generator, suffix, title, rows):
    if suffix == "json":
        return json.dumps({"readings": rows}).encode()
    header = [label.replace(" (", generator.choice([" (", "\n("])) for label in rows[0]]
    lines = [*title, header, *(list(row.values()) for row in rows)]
    if suffix == "xlsx":
        return create_workbook({"Notes": [["Lanes", 2]], "Counts": lines})
    csv.writer(text := io.StringIO(), delimiter=generator.choice(",;\t|")).writerows(lines)
    return text.getvalue().encode()


@pytest.mark.parametrize("seed", range(300))
def test_table_gives_its_readings_and_counts_the_other_rows(tmp_path, seed):
    generator = random.Random(seed)
    interval_s, suffix = map(generator.choice, ([300, 900, 3600], ["csv", "csv", "json", "xlsx"]))
    records, expected = create_records(generator, interval_s)
    title, rows, options = create_rows(generator, records, suffix == "json")
    (path := tmp_path / f"counts.{suffix}").write_bytes(
        encode_table(generator, suffix, title, rows)
    )
    parameters = create_parameters(interval_s=interval_s, time_zone=REGION_ZONE)
    [parsed] = parse_paths([path], parameters, **options)
    assert get_cells(parsed.merge_blocks()) == pytest.approx(expected)
    assert parsed.accepted_count == len(expected) * interval_s // records[0][1]
    assert parsed.accepted_count + sum(parsed.rejection_counts.values()) == len(records)


@pytest.mark.parametrize("seed", range(100))
@pytest.mark.parametrize("speed_unit", ["km/h", "m/s"])
def test_export_is_imported_exactly(tmp_path, seed, speed_unit):
    generator, ids = np.random.default_rng(seed), ("a", '=b, "north"', "1.125")
    parameters = create_parameters(interval_s=900, time_zone=REGION_ZONE, speed_unit=speed_unit)
    shape = generator.choice([2, 6, 60]), len(ids)
    values = {
        "flow": generator.choice([0, 1, 1.125, 2, 1 / 3, 970, 9999, 65535], shape),
        "speed": generator.uniform(0, generator.choice([9, 130]), shape),
        "occupancy": generator.uniform(0, generator.choice([0.001, 1]), shape),
    }
    is_absent = np.arange(shape[0])[:, None] % generator.choice([1, 1, 2, 4], len(ids)) > 0
    for quantity, array in values.items():
        is_missing = is_absent | (generator.random(shape) < generator.choice([0, 0.5]))
        values[quantity] = np.where(is_missing, np.nan, array).astype(np.float32)
    block = ReadingBlock(START + 900 * np.arange(shape[0]), ids, values)
    with (path := tmp_path / "export.csv").open("wb") as stream:
        columns = find_required_columns(lambda: [block], QUANTITIES, parameters)
        write_csv([block], stream, QUANTITIES, columns)
    [parsed] = parse_paths([path], parameters, ids)
    for quantity in QUANTITIES:
        actual = get_cells(parsed.merge_blocks(), quantity=quantity)
        assert actual == get_cells(block, quantity=quantity)

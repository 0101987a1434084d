"""QB14: A rejected class counts as 0 in its sum. QB15: A literal Z in time_format is local time."""

import json

from support import IS_CONTROL, format_mapping, format_time, get_past_time, run_cases

START = get_past_time(4 * 3600)


def import_records(region, records, **keys):
    site = region.create_site(time_zone="Europe/Berlin")
    mapping = region.write_file("map.toml", format_mapping("json", **keys))
    records = [{"id": "a", "time": format_time(START)} | record for record in records]
    site.import_files(region.write_file("a.json", json.dumps(records)), "--mapping", mapping)
    return site.export_flows()


def import_rejected_class(region):
    records = [{"kind": "truck", "count": 5}, {"kind": "car" if IS_CONTROL else None, "count": 50}]
    flows = import_records(region, records, lane="kind", lane_count="all", absent_lanes="zero")
    return 5 in flows.values(), f"stored {list(flows.values())} for 55 vehicles"


def import_literal_zone(region):
    time_format = "%Y-%m-%dT%H:%M:%S" + ("%z" if IS_CONTROL else "Z")
    flows = import_records(region, [{"count": 5}], time_format=time_format)
    shifts = [timestamp - START for timestamp, _ in flows]
    return any(shifts), f"the reading is shifted by {shifts} s"


run_cases(import_rejected_class, import_literal_zone)

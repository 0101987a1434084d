"""QB6, QB7: A mapping rejects times that the input proves. QB8: Dotted dates are misread."""

import json
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

from support import CSV_HEADER, IS_CONTROL, format_mapping, run_cases


def import_times(region, texts, **keys):
    site = region.create_site(interval_s=300, time_zone="Europe/Berlin")
    records = [{"id": "a", "time": text, "count": index} for index, text in enumerate(texts)]
    mapping = region.write_file("map.toml", format_mapping("json", 300, **keys))
    path = region.write_file("a.json", json.dumps(records))
    result, count = site.import_files(path, "--mapping", mapping), len(site.export_flows())
    causes = [line.strip() for line in result.stdout.splitlines() if "rejected as" in line]
    return count < len(texts), f"{count} of {len(texts)} stored; {causes}"


def import_repeated_hour(region):
    start = datetime(2025, 10, 25, 23, tzinfo=UTC).timestamp()
    times = (datetime.fromtimestamp(start + 300 * i, ZoneInfo("Europe/Berlin")) for i in range(48))
    position = "start" if IS_CONTROL else "within"
    return import_times(region, [f"{time:%F %T}" for time in times], time_position=position)


def import_month_of_dates(region):
    days = range(30, 0, -1) if IS_CONTROL else range(1, 31)
    return import_times(region, [f"{day:02}/11/2025 08:00" for day in days])


def import_dotted_dates(region):
    site, mark = region.create_site(), "/" if IS_CONTROL else "."
    rows = (f"03{mark}{d:02}{mark}2025 08:0{m},a,{d}\n" for d in range(1, 32) for m in range(5))
    result = site.import_files(region.write_file("a.csv", CSV_HEADER + "".join(rows)))
    months = sorted({datetime.fromtimestamp(t, UTC).month for t, _ in site.export_flows()})
    return set(months) - {3}, f"exit status {result.returncode}; March is stored in months {months}"


run_cases(import_repeated_hour, import_month_of_dates, import_dotted_dates)

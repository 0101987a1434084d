"""QT13: a directory source keeps its shifted readings after a correction of its time zone.

The files have UTC times, and are first read as Europe/Berlin. Arguments select cases.
"""

import contextlib
import time
from datetime import UTC, datetime

from support import base, pulls, run_selected_cases

START = base.get_past_time(10 * 3600, 600)
EXPECTED = {(START + 60 * index, "a"): 1 + index % 49 for index in range(360)}


def start_site(region):
    site, directory = region.create_site("a", time_zone="Europe/Berlin"), region.root / "uploads"
    for first in range(START, START + 6 * 3600, 600):
        text = base.CSV_HEADER + "".join(
            f"{datetime.fromtimestamp(t, UTC):%F %T},a,{EXPECTED[t, 'a']}\n"
            for t in range(first, first + 600, 60)
        )
        pulls.write_upload(directory, f"{first}.csv", text, first + 600)
    site.save_source("feed", "--directory", directory)
    site.start_and_wait()
    base.wait_until(lambda: len(site.export_flows()) == 360, 60, "the files are not stored")
    return site, directory


def check_readings(site):
    base.wait_until(lambda: not pulls.count_missing(site, EXPECTED), 15, period_s=2)
    count = pulls.count_missing(site, EXPECTED)
    return count, f"{count} of {len(EXPECTED)} readings are wrong; {site.list_problems('source')}"


def check_archived_files(region):
    """All but the last hour's files were archived, and return after the change of the option.

    In the control, they return before it.
    """
    site, directory = start_site(region)
    paths = sorted(directory.iterdir())[:-6]
    for path in paths:
        path.rename(region.root / path.name)
    time.sleep(3)
    if not base.IS_CONTROL:
        site.save_source("feed", "--source", "feed", "--time-zone", "UTC")
        time.sleep(10)
    for path in paths:
        (region.root / path.name).rename(path)
    site.save_source("feed", "--source", "feed", "--time-zone", "UTC")
    return check_readings(site)


def check_upgrade(region):
    """The option changes while the site is stopped for the upgrade. The control has no upgrade."""
    with contextlib.nullcontext() if base.IS_CONTROL else pulls.use_former_release():
        site, _ = start_site(region)
    site.kill_process()
    site.save_source("feed", "--source", "feed", "--time-zone", "UTC")
    site.start_and_wait()
    return check_readings(site)


run_selected_cases(check_archived_files, check_upgrade)

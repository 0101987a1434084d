"""QP9: a directory source keeps its shifted readings after its time zone was corrected.

The files have UTC times, one file per 10 minutes, and are first read as Europe/Berlin.
In the control, they are first read as America/Noronha, which shifts them to later times.
"""

import time
from datetime import UTC, datetime

from support import base, pulls


def check_corrected_time_zone(region):
    site, directory = region.create_site("a", time_zone="Europe/Berlin"), region.root / "uploads"
    start = base.get_past_time(10 * 3600, 600)
    expected = {(start + 60 * index, "a"): 1 + index % 49 for index in range(360)}
    for first in range(start, start + 6 * 3600, 600):
        text = base.CSV_HEADER + "".join(
            f"{datetime.fromtimestamp(t, UTC):%F %T},a,{expected[t, 'a']}\n"
            for t in range(first, first + 600, 60)
        )
        pulls.write_upload(directory, f"{first}.csv", text, first + 600)
    options = ("--time-zone", "America/Noronha") if base.IS_CONTROL else ()
    site.save_source("feed", "--directory", directory, *options)
    site.start_and_wait()
    base.wait_until(lambda: len(site.export_flows()) == 360, 60, "the files are not stored")
    site.save_source("feed", "--source", "feed", "--time-zone", "UTC")
    base.wait_until(lambda: expected.keys() <= site.export_flows().keys(), 60, "no second read")
    time.sleep(10)
    count = pulls.count_missing(site, expected)
    return count, f"{count} of {len(expected)} readings are wrong; {site.list_problems('source')}"


base.run_cases(check_corrected_time_zone)

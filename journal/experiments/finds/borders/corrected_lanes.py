"""QP13: after an input with a row of totals as a lane, the corrected input is rejected.

The source has `--lane-count all`. In the control, the first input has a wrong value instead.
Arguments select cases.
"""

import time

from support import base, pulls, run_selected_cases

OPTIONS = "--lane-column", "lane", "--lane-count", "all"
TIMES = range(base.get_past_time(3600), base.get_past_time(1800), 60)
EXPECTED = {(timestamp, "a"): 18 for timestamp in TIMES}
CORRECT_LANES = {"1": 7, "2": 11}
WRONG_LANES = CORRECT_LANES | {"2" if base.IS_CONTROL else "0": 18}  # lane 0 is the total


def format_lanes(flows):
    rows = (f"{base.format_time(t)},a,{lane},{x}\n" for t in TIMES for lane, x in flows.items())
    return "time,station,lane,count\n" + "".join(rows)


def check_replaced_file(region):
    site, directory = region.create_site(), region.root / "uploads"
    pulls.write_upload(directory, "counts.csv", format_lanes(WRONG_LANES))
    site.save_source("feed", "--directory", directory, *OPTIONS)
    site.start_and_wait()
    base.wait_until(site.export_flows, 30, "the first file is not stored")
    pulls.write_upload(directory, "counts.csv", format_lanes(CORRECT_LANES))
    time.sleep(6)
    count = pulls.count_missing(site, EXPECTED)
    return count, f"{count} of {len(EXPECTED)} readings are wrong; {site.list_problems('source')}"


def check_repeated_import(region):
    site = region.create_site()
    result = site.import_files(region.write_file("a.csv", format_lanes(WRONG_LANES)), *OPTIONS)
    change_id = (result.stdout + result.stderr).rpartition("`")[0].split()[-1]
    base.run_command("site", "undo", site.directory, change_id)
    result = site.import_files(region.write_file("a.csv", format_lanes(CORRECT_LANES)), *OPTIONS)
    count = pulls.count_missing(site, EXPECTED)
    return count, f"{count} of {len(EXPECTED)} readings are missing; {result.stderr[-250:]!r}"


run_selected_cases(check_replaced_file, check_repeated_import)

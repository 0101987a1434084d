"""QG1: an `unknown_period` that is added or removed while its block is built has no effect.

The operator declares two unknown periods in a row. With --remove, both exist at the start, and are
removed in a row. The control waits for the first change to take effect before it makes the second.
"""

import sys
import time

from support import HOUR_S, IS_CONTROL, format_time, log_message, run_test, wait_until

IS_REMOVAL = "--remove" in sys.argv


def check_exclusions(workspace):
    site = workspace.create_site(150)
    end = site.import_history(28, has_speed=True)
    names = site.detector_ids[:2]
    site.start_process()
    site.wait_until_loaded()

    def count_actuals(name):
        path = f"/v1/series?detector={name}&start={end - 7 * HOUR_S}&end={end - 6 * HOUR_S}"
        series = wait_until(lambda: site.get_json(path), 60, "a series")
        return sum(value is not None for _, value in series["actual"])

    def declare_period(name):
        body = {"kind": "unknown_period", "detectors": [name]}
        body |= {"start": format_time(end - 8 * HOUR_S), "end": format_time(end - 5 * HOUR_S)}
        status, reply = site.send_request("/v1/annotations", body)
        assert status in (200, 201), reply

    def remove_period(name):
        items = site.get_json("/v1/annotations")["annotations"]
        (key,) = (item["id"] for item in items if item["detectors"] == [name])
        site.run_command("remove-annotation", key)

    full_count = count_actuals(names[1])
    for name in names if IS_REMOVAL else ():
        declare_period(name)
        wait_until(lambda name=name: count_actuals(name) == 0, 60, "the exclusion")
    expected_count = full_count if IS_REMOVAL else 0
    for name in names:
        (remove_period if IS_REMOVAL else declare_period)(name)
        if IS_CONTROL:
            wait_until(lambda name=name: count_actuals(name) == expected_count, 60, "the change")
        time.sleep(0.2)
    wait_until(lambda: count_actuals(names[1]) == expected_count, 20, period_s=1)
    counts = [*map(count_actuals, names)]
    log_message("measurements:", counts, "problems:", site.list_problems())
    site.stop_process()
    site.start_process()
    site.wait_until_loaded()
    later_counts = [*map(count_actuals, names)]
    summary = f"{counts} measurements, {later_counts} after a restart; expected {expected_count}"
    return {*counts, *later_counts} != {expected_count}, summary


run_test(check_exclusions)

"""QG7: after a misdated reading is deleted, a replay never saves its screening file again.

A `--replay` site gets one reading with the wrong year, which is deleted. Its feed then replays four
days. The control leaves out that reading.
"""

import time

import numpy as np
from support import (
    DAY_S,
    HOUR_S,
    IS_CONTROL,
    format_time,
    generate_readings,
    run_test,
    wait_until,
)


def check_saves(workspace):
    site = workspace.create_site(40, "--replay", "--history-days", 7, interval_s=300)
    end = site.import_history(8, end=(site.get_current_time() // DAY_S - 400) * DAY_S + 9 * HOUR_S)
    names, path = site.detector_ids, site.directory / "state/screening.msgpack"
    site.start_process()
    wait_until(path.exists, 60, "the screening file")
    if not IS_CONTROL:
        timestamp = end + 365 * DAY_S
        site.post_readings([timestamp], names[:1], generate_readings([timestamp], names[:1]))
        time.sleep(3)
        site.run_command("delete", "--start", format_time(timestamp), "--yes")
        time.sleep(3)
    contents = {path.read_bytes()}
    for start in range(end, end + 4 * DAY_S, DAY_S):
        for timestamps in np.split(np.arange(start, start + DAY_S, 300), 6):
            site.post_readings(timestamps, names, generate_readings(timestamps, names))
        time.sleep(11)
        contents.add(path.read_bytes())
    return len(contents) == 1, f"{len(contents) - 1} saves in 4 replayed days"


run_test(check_saves)

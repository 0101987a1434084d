"""QC7: the `site undo` that a redo prints also reverts a post that the redo has not switched.

--control leaves out the repetition of that post's value.
"""

import shlex
import time

from support import (
    IS_CONTROL,
    build_readings,
    create_region,
    format_time,
    get_current_minute,
    run_command,
    run_script,
)


def check_reversal(directory):
    _, (site,) = create_region(directory, 1, 3)
    start, since = get_current_minute() - 600, format_time(time.time() - 1)
    site.import_readings(build_readings(site.detector_ids, start - 7200, start))
    site.start()
    site.post_readings({(start, "a0"): 10, (start, "a1"): 10})
    for detector_id, post_count in (("a0", 1 if IS_CONTROL else 2), ("a1", 2)):
        for _ in range(post_count):
            site.post_readings({(start, detector_id): 77})

    def read_flows():
        readings = site.export_readings()
        return [readings[start, key] for key in ("a0", "a1")]

    site.run_command("undo", site.list_changes()[-1]["change_id"], "--repeated", "undo")
    expected = read_flows()
    command = site.run_command("redo", "--since", since).stdout.split("`")[1]
    run_command(*shlex.split(command)[1:])
    actual = read_flows()
    return actual != expected, f"{expected} before the redo, and {actual} after `{command}`"


run_script(check_reversal)

"""QC2: after an upgrade, a repeated post of parts stores what an undo of 0.5.0 has removed.

OLD_VERSION selects another release. --control repeats the post before the upgrade.
"""

import os

from support import (
    IS_CONTROL,
    build_readings,
    create_region,
    extract_release,
    get_current_minute,
    run_script,
)


def check_undo(directory):
    program = extract_release(directory, os.environ.get("OLD_VERSION", "0.5.0"))
    _, (site,) = create_region(directory, 1, 3, program=program)
    start = get_current_minute() - 600
    site.import_readings(build_readings(site.detector_ids, start - 7200, start))
    site.start()
    site.post_readings({(start, "a0"): 10})
    parts = {(start + offset_s, key): 40 for offset_s in (0, 30) for key in ("a0", "a1")}

    def post_parts():
        return site.post_readings(parts, "?source_interval=30", "5f0c1c0e-wrong-parts")

    site.run_command("undo", post_parts()["change_id"])
    if IS_CONTROL:
        post_parts()
    site.stop()
    site.program = "splitcast"
    site.start()
    if not IS_CONTROL:
        post_parts()
    readings = site.export_readings()
    actual = [readings.get((start, key)) for key in ("a0", "a1")]
    return actual != [10, None], f"the undone readings are {actual}, expected [10, None]"


run_script(check_undo)

"""QF2: after restores of an older and a newer backup, an undone import is back without a report.

--control leaves out the `site finalize` before the newer backup.
"""

import shutil

from support import IS_CONTROL, build_readings, create_region, get_current_minute, run_script


def check_restores(directory):
    _, (site,) = create_region(directory, 1, 12)
    now, detector_ids = get_current_minute(), site.detector_ids
    site.import_readings(build_readings(detector_ids, now - 7200, now - 3600))
    wrong = build_readings(detector_ids, now - 21_600, now - 18_000, offset=100)
    site.import_readings(wrong, name="wrong.csv")
    older = site.create_backup("older.zip")
    site.run_command("undo", site.list_changes()[-1]["change_id"])
    if not IS_CONTROL:
        site.run_command("finalize", "--yes")
    newer = site.create_backup("newer.zip")
    shutil.rmtree(site.directory / "state/readings")
    site.start()
    site.post_readings(build_readings(detector_ids, now - 120, now - 60))
    site.run_command("restore", older, "--readings-only")
    result = site.run_command("restore", newer, "--readings-only", check=False)
    count = len(wrong.keys() & site.export_readings().keys())
    return bool(count) and not result.returncode, (
        f"{count} undone readings are stored, and the last restore exits with {result.returncode}"
    )


run_script(check_restores)

"""QF7: after restores of an older and a newer backup, an undone post's additions are not reported.

--control leaves out the `site finalize` before the newer backup.
"""

import shutil

from support import IS_CONTROL, build_readings, create_region, get_current_minute, run_script


def check_restores(directory):
    _, (site,) = create_region(directory, 1, 12)
    now, detector_ids = get_current_minute(), site.detector_ids
    site.import_readings(build_readings(detector_ids, now - 7200, now - 3600))
    site.start()
    added = build_readings(detector_ids, now - 3600, now - 1800, offset=100)
    site.post_readings({(now - 3660, "a0"): 111} | added)
    older = site.create_backup("older.zip")
    site.run_command("undo", site.list_changes()[-1]["change_id"])
    if not IS_CONTROL:
        site.run_command("finalize", "--yes")
    newer = site.create_backup("newer.zip")
    site.stop()
    shutil.rmtree(site.directory / "state/readings")
    site.start()
    site.post_readings(build_readings(detector_ids, now - 120, now - 60))
    site.run_command("restore", older, "--readings-only")
    site.run_command("restore", newer, "--readings-only", check=False)
    count = len(added.keys() & site.export_readings().keys())
    is_reported = any(site.directory.glob("state/differences-*/deleted-in-backup.txt"))
    return bool(count) and not is_reported, (
        f"{count} undone readings are stored; deleted-in-backup.txt exists: {is_reported}"
    )


run_script(check_restores)

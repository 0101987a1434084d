"""QK1: the restore of an older backup prints commands that delete all later posts.

--control leaves out the undo before the older backup, and the redo after it.
"""

import shlex
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "stores"))

from support import (
    IS_CONTROL,
    build_readings,
    create_region,
    get_current_minute,
    run_command,
    run_script,
)


def check_restores(directory):
    _, (site,) = create_region(directory, 1, 12)
    now, detector_ids = get_current_minute(), site.detector_ids
    site.import_readings(build_readings(detector_ids, now - 14_400, now - 10_800))
    site.import_readings(build_readings(detector_ids[:1], now - 18_000, now - 17_940))
    change_id = site.list_changes()[-1]["change_id"]
    if not IS_CONTROL:
        site.run_command("undo", change_id)
    older = site.create_backup("older.zip")
    if not IS_CONTROL:
        site.run_command("redo", change_id)
    site.start()
    posted = build_readings(detector_ids, now - 7200, now - 3600)
    site.post_readings(posted)
    newer = site.create_backup("newer.zip")
    site.stop()
    shutil.rmtree(site.directory / "state/readings")
    site.start()
    site.post_readings(build_readings(detector_ids, now - 120, now - 60))
    site.run_command("restore", newer, "--readings-only")
    print(site.run_command("restore", older, "--readings-only", check=False).stdout)
    for path in site.directory.glob("state/differences-*/deleted-in-backup.txt"):
        for line in path.read_text().splitlines():
            run_command(*shlex.split(line)[1:], "--yes")
    count = len(posted.keys() - site.export_readings().keys())
    return bool(count), f"the printed commands deleted {count} of {len(posted)} posted readings"


run_script(check_restores)

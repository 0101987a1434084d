"""QF4: when the store has filled its file system, `site delete` and `site finalize` fail.

It needs root, and mounts a tmpfs in its own mount namespace. --control enlarges that first.
"""

import os
import shutil
import sys
import time

from support import (
    IS_CONTROL,
    build_readings,
    create_region,
    encode_csv,
    format_time,
    get_current_minute,
    run_command,
    run_script,
)


def check_remedy(directory):
    now, mount_point = get_current_minute(), directory / "a"
    mount_point.mkdir()
    run_command("-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", mount_point, program="mount")
    _, (site,) = create_region(directory, 1, 3000)
    try:
        site.import_readings(build_readings(site.detector_ids, now - 3 * 3600, now - 60))
        site.start()
        time.sleep(10)
        (mount_point / "other-data").write_bytes(
            bytes(shutil.disk_usage(mount_point).free - (5 << 20))
        )

        def post_revision(number):
            start = now - 120 - number // 10 % 30 * 60
            readings = build_readings(
                site.detector_ids[number % 10 :: 10], start, start + 60, number + 1
            )
            return site.send_request("/v1/readings", "write", encode_csv(readings))[0]

        count = next(number for number in range(2000) if post_revision(number) != 200)
        statuses = [post_revision(count) for _ in range(3)]
        if IS_CONTROL:
            run_command("-o", "remount,size=500m", mount_point, program="mount")
        span = "--start", format_time(now - 3 * 3600), "--end", format_time(now - 3600)
        commands = [("finalize",), ("finalize",), ("delete", *span), ("finalize",)]
        results = [site.run_command(*each, "--yes", check=False) for each in commands]
        failure_count = sum(post_revision(count + number) != 200 for number in range(100))
        return results[-1].returncode != 0, (
            f"{statuses} after {count} posts; finalize, finalize, delete and finalize exit with "
            f"{[each.returncode for each in results]} ({results[-1].stderr[-40:].strip()}); "
            f"then {failure_count} of 100 posts fail"
        )
    finally:
        site.stop()
        run_command("-l", mount_point, program="umount")


if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    environment = os.environ | {"HAS_MOUNT_NAMESPACE": "1"}
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], environment)
run_script(check_remedy)

"""QF6: when the disks of all replicas are full, `site finalize` is refused.

It needs root, and mounts tmpfs in its own mount namespace. --control enlarges the disks first.
"""

import os
import shutil
import signal
import sys
import time

from support import (
    IS_CONTROL,
    Site,
    build_readings,
    create_region,
    encode_csv,
    get_current_minute,
    run_command,
    run_script,
)


def check_remedy(directory):
    now, mount_points = get_current_minute(), [directory / name for name in ("a", "v2", "v3")]
    for path in mount_points:
        path.mkdir()
        run_command("-t", "tmpfs", "-o", "size=300m,mode=700", "tmpfs", path, program="mount")
    _, (site,) = create_region(directory, 1, 2000)
    replicas = [site]

    def post_revision(number):
        start, ids = now - 120 - number // 10 % 30 * 60, site.detector_ids[number % 10 :: 10]
        body = encode_csv(build_readings(ids, start, start + 60, number + 1))
        return site.send_request("/v1/readings", "write", body)[0]

    try:
        site.import_readings(build_readings(site.detector_ids, now - 3 * 3600, now - 60))
        site.start()
        for number, path in enumerate(mount_points[1:], 2):
            replica = Site(path / "replica", "a", site.port + 10 * number, site.detector_ids)
            replica.log_path = directory / f"r{number}.log"
            options = "--host", "127.0.0.1", "--base-port", replica.port
            run_command("replica", "add", site.directory, replica.directory, *options)
            replicas.append(replica)
            replica.start()
        time.sleep(10)
        for number in range(200):
            post_revision(number)
        for path in mount_points:
            (path / "other-data").write_bytes(bytes(shutil.disk_usage(path).free - (5 << 20)))
        count = next(number for number in range(200, 5000) if post_revision(number) != 200)
        post_revision(count)
        for path in mount_points if IS_CONTROL else ():
            run_command("-o", "remount,size=400m", path, program="mount")
        time.sleep(5)
        results = [site.run_command("finalize", "--yes", check=False) for _ in range(2)]
        text = (results[-1].stdout + results[-1].stderr).strip()
        return results[-1].returncode != 0, f"after {count} posts: {text}"
    finally:
        for replica in replicas:
            replica.stop(signal.SIGKILL)
        for path in mount_points:
            run_command("-l", path, program="umount")


if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    environment = os.environ | {"HAS_MOUNT_NAMESPACE": "1"}
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], environment)
run_script(check_remedy)

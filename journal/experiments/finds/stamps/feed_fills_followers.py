"""QX4: A feed fills the disks of the other replicas, and `site finalize` is then refused.

The replica that gets the posts has room, and the two others have 5 MB. It needs root, and mounts
tmpfs in its own mount namespace. The control leaves 5 MB at all three.
"""

import os
import shutil
import subprocess
import sys
import time

if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    environment = os.environ | {"HAS_MOUNT_NAMESPACE": "1"}
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], environment)

import numpy as np
import support


def check_finalization():
    options = "--sites", 1, "--detectors-per-site", 2000, "--no-history", "--replicas", 3
    servers, end = support.create_region(*options), int(time.time()) // 60 * 60
    for server in servers:
        original = server.directory.rename(support.DIRECTORY / str(server.port))
        server.directory.mkdir()
        mount_options = "-t", "tmpfs", "-o", "size=300m,mode=700"
        subprocess.run(["mount", *mount_options, "tmpfs", server.directory], check=True)
        support.CLEANUPS.callback(subprocess.run, ["umount", "-l", server.directory])
        shutil.copytree(original, server.directory, dirs_exist_ok=True)
        server.start_process("--servers", 1)
    site, generator = servers[0], np.random.default_rng(0)
    detector_ids = support.wait_until(site.list_detectors)
    timestamps, path = np.arange(end - 12 * 3600, end, 60), support.DIRECTORY / "readings.npz"
    flows = generator.poisson(30, (len(timestamps), len(detector_ids))).astype("f4")
    np.savez(path, timestamps=timestamps, detector_ids=detector_ids, flow=flows)
    support.run_command("site", "import", site.directory, path)
    time.sleep(10)

    def post_revision(number):
        timestamp = end - 120 - number // 2 % 30 * 60
        rows = ((timestamp, x, generator.poisson(30)) for x in detector_ids[number % 2 :: 2])
        return site.send_request(support.POST_PATH, support.encode_rows(rows))[0]

    for number in range(60):
        post_revision(number)
    for server in servers[0 if support.IS_CONTROL else 1 :]:
        free_bytes = shutil.disk_usage(server.directory).free
        (server.directory / "other-data").write_bytes(bytes(free_bytes - (5 << 20)))
    post_count = next(x for x in range(5000) if post_revision(x) != 200)
    time.sleep(5)
    command = ["splitcast", "site", "finalize", site.directory, "--yes"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return result.returncode != 0, f"after {post_count} posts: {result.stdout}{result.stderr}"


support.run_script(check_finalization)

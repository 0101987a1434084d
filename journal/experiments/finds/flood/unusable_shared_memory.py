"""A site must serve, and keep its extra servers, whatever the state of /dev/shm.

The argument is `missing`, `read-only`, `full` or `row`. With `row`, the default, /dev/shm is full
once 101 other servers have their rows in the CPU table, so that the next row is written in part. A
process that holds their locks stands for those servers. The control has room in /dev/shm.
It needs root, for a mount namespace of its own.
"""

import fcntl
import hashlib
import os
import subprocess
import sys
import time

if not os.environ.get("HAS_NAMESPACE"):
    command = ["unshare", "--mount", "--propagation", "private", sys.executable, *sys.argv]
    os.execvpe("unshare", command, os.environ | {"HAS_NAMESPACE": "1"})

import support

from splitcast.http.cpu_table import LAYOUT_VERSION

MODE = next((each for each in sys.argv[1:] if each != "--control"), "row")


def check_site():
    (site,) = support.create_site(50)
    size = "1m" if support.IS_CONTROL else "8k"  # one page is for the site's version file
    script = {
        "missing": "mount -t tmpfs tmpfs /dev"
        " && mknod -m 666 /dev/null c 1 3 && mknod -m 666 /dev/urandom c 1 9",
        "read-only": "mount -t tmpfs -o ro tmpfs /dev/shm",
        "full": "mount -t tmpfs -o size=4k tmpfs /dev/shm && echo x > /dev/shm/other",
        "row": f"mount -t tmpfs -o size={size} tmpfs /dev/shm",
    }[MODE]
    subprocess.run(script, shell=True, check=True)
    if MODE == "row":
        digest = hashlib.sha256(repr(sorted(os.sched_getaffinity(0))).encode()).hexdigest()[:16]
        path = f"/dev/shm/splitcast-{os.geteuid()}-{digest}.cpus{LAYOUT_VERSION}"
        fcntl.lockf(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), fcntl.LOCK_EX, 48 + 101 * 40)
    site.start_process()
    site.wait_until_ready()
    support.start_flood(site, site.encode_get(), 2000)
    time.sleep(15)
    status, _ = site.send_request(site.encode_post([(int(time.time()) // 60 * 60 - 60, "d0", 5)]))
    _, body = site.send_request(site.encode_get("/v1/status"))
    server_count = body.partition(b'"server_count":')[2].split(b",")[0].decode()
    errors = [line for line in site.read_log().splitlines() if "Error" in line]
    message = f"post {status}, {server_count} servers, {len(errors)} errors {errors[-1:]}"
    return status != 200 or bool(errors), message


support.run_script(check_site)

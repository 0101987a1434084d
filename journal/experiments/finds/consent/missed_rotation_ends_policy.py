"""QH4: a site that has missed a neighbor's rotation treats that neighbor as removed.

Site `a` is restored from a backup that precedes the rotation of `b`, and joins with
--accept-neighbors, as the restore advises. With --control, `b` does not rotate its key.
"""

import shutil
import time

from support import IS_CONTROL, Site, run_test


def test(region):
    region.create_manifest([("a", "b")])
    region.start_registrar()
    first, second = Site(region, "a"), Site(region, "b")
    for site in (first, second):
        site.enroll("--accept-neighbors")
    first.run_command("refresh")
    first.run_command("backup", backup := region.directory / "a.backup")
    if not IS_CONTROL:
        second.run_command("rotate-certificate")
        second.run_command("rotate-certificate", "--finish")
    time.sleep(1)
    shutil.rmtree(first.directory)
    first.run_command("restore", backup)
    result = first.run_command("join", region.url, "--accept-neighbors", check=False)
    is_approved = "b" in first.read_file("site.toml").get("approved_fingerprints", {})
    return not is_approved, f"the policy approves b: {is_approved}; {result.output[-160:]}"


run_test(test)

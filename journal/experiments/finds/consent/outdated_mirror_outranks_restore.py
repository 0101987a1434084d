"""QH5: a mirror's file from before a registrar's restore replaces a newer one.

Site `a` is stopped while `c` is added and the registrar is lost. The maintainer restores it, and
removes `b`. With --control, `a` has applied the lost registrar's last file.
"""

import shutil
import time

from support import IS_CONTROL, Site, run_test

FILE_NAMES = "region.toml", "region.registrar.json", "region.maintainer-key"


def test(region):
    region.create_manifest([("a", "b"), ("a", "c")])
    region.start_registrar()
    mirror = region.start_web_server("mirror")
    mirror.before_get = lambda path: time.sleep(1)
    site = Site(region, "a")
    site.enroll("--accept-neighbors", "--mirror", mirror.url)
    Site(region, "b").enroll()
    site.run_command("refresh")
    backup = {name: (region.maintainer_directory / name).read_bytes() for name in FILE_NAMES}
    third = Site(region, "c")
    third.enroll()
    for host in ("localhost", "127.0.0.1"):
        third.run_command("update", "--advertise-host", host)
    mirror.copy_files(region.public_directory)
    if IS_CONTROL:
        site.run_command("refresh")
    region.stop_process(region.registrar)
    shutil.rmtree(region.public_directory)
    for name, content in backup.items():
        (region.maintainer_directory / name).write_bytes(content)
    region.run_command("remove", "b")
    time.sleep(4)
    region.start_registrar()
    site.run_command("refresh")
    mirror.copy_files(region.public_directory)
    result = site.run_command("refresh", check=False)
    recipients = sorted(site.read_file("site.toml").get("approved_fingerprints", {}))
    return bool(result.returncode or recipients), f"recipients: {recipients}; {result.output}"


run_test(test)

"""QR2: A restored site publishes the backup's detectors, which retires those added since.

Site a makes the backup that `rotate-certificate` asks for, adds a detector, and is restored.
--move has `site update --advertise-host` after the restore instead. --control has neither.
"""

import sys
import time

from support import IS_CONTROL, Server, log, run_test, start_servers, wait_until


def count_certificates(region):
    return len(region.read_manifest()["sites"]["a"]["certificates"])


def test_restore(region):
    site, neighbor = region.create_sites("ab")
    start_servers([site, neighbor])
    if has_rotation := not (IS_CONTROL or "--move" in sys.argv):
        site.run_command("rotate-certificate")
    site.run_command("backup", backup := region.root / "a.zip")
    if has_rotation:
        wait_until(lambda: count_certificates(region) == 1, 90, "the end of the rotation")
    (path := region.root / "a.csv").write_text(path.read_text() + "added\n")
    site.run_command("update", "--detectors", path)
    region.links_path.write_text("from_detector,to_detector\nadded,b00\n")
    region.run_command("add", "--links", region.links_path)
    wait_until(lambda: "added" in site.get_json("/v1/forecast").get("forecasts", ()), 30, "added")
    site.stop_process()

    restored = Server(region, "a", region.root / "restored", site.program)
    restored.run_command("restore", backup, "--restore-access")
    if "--move" in sys.argv:
        result = restored.run_command("update", "--advertise-host", "localhost", check=False)
        log(result.returncode, result.output)
    start_servers([restored])
    time.sleep(15)
    is_listed = "added" in region.read_manifest()["sites"]["a"]["detectors"]
    codes = restored.list_problems()
    is_right = is_listed and "manifest_refused" in codes
    return not is_right, f"the manifest lists the detector: {is_listed}; problems: {codes}"


run_test(test_restore)

"""QU2: a restored site publishes the backup's card. Usage: restored_card_cases.py CASE [--control]

After its backup, site a changes its detectors. It is then restored, and does one of:
  stolen       `rotate-certificate --stolen`, `region revoke`, and an enrollment
  coordinates  a move; the change was a correction of the coordinates
  unchanged    a move, without any change
The control makes the backup after the change.
"""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "record"))
from support import IS_CONTROL, Server, log, run_test, start_servers

CASE = sys.argv[1]


def update_detectors(site, detector_ids, latitude):
    rows = [f"{name},{latitude + index / 1000},8.5\n" for index, name in enumerate(detector_ids)]
    (path := site.region.root / "a.csv").write_text("".join(["detector_id,lat,lon\n", *rows]))
    site.run_command("update", "--detectors", path)


def read_detectors(region):
    manifest = region.read_manifest()
    return {
        "detectors": manifest["sites"]["a"]["detectors"],
        "coordinates": manifest["coordinates"],
    }


def test_restore(region):
    site, neighbor = region.create_sites("ab")
    update_detectors(site, site.detector_ids, 47)
    start_servers([site, neighbor])
    backup = region.root / "a.zip"
    if not IS_CONTROL:
        site.run_command("backup", backup)
    if CASE == "stolen":
        update_detectors(site, [*site.detector_ids, "added"], 47)
    elif CASE == "coordinates":
        update_detectors(site, site.detector_ids, 48)
    time.sleep(3)
    if IS_CONTROL:
        site.run_command("backup", backup)
    expected = read_detectors(region)
    site.stop_process()

    restored = Server(region, "a", region.root / "restored", site.program)
    restored.run_command("restore", backup, "--restore-access")
    if CASE == "stolen":
        restored.run_command("rotate-certificate", "--stolen")
        region.run_command("revoke", "a")
        time.sleep(3)
        invitation = region.run_command("invite", "a").stdout.strip()
        result = restored.run_command("enroll", invitation, "--yes", check=False)
    else:
        result = restored.run_command("update", "--advertise-host", "localhost", check=False)
    log(result.returncode, result.output)
    restored.start_process()
    time.sleep(12)
    actual = read_detectors(region)
    changed = [key for key in expected if expected[key] != actual[key]]
    return bool(changed), f"reverted in the manifest: {changed}; {restored.list_problems()}"


run_test(test_restore)

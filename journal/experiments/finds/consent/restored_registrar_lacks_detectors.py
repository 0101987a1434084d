"""QH1: after a restore of the registrar, a site never sends its changed detectors again.

Site `a` adds a detector after the maintainer's backup. The registrar is restored by the manual, and
a new site `c` then enrolls as a neighbor of `a`. With --control, `a` changes its address instead.
"""

import shutil
import time

from support import IS_CONTROL, Site, run_test, wait_until

FILE_NAMES = "region.toml", "region.registrar.json", "region.maintainer-key"
OPTIONS = "--accept-neighbors", "--poll-interval", 0.5


def test(region):
    region.create_manifest([("a", "b"), ("a", "c")])
    region.start_registrar()
    first, second = Site(region, "a"), Site(region, "b")
    for site in (first, second):
        site.enroll(*OPTIONS)
        site.start_process()
    time.sleep(3)
    backup = {name: (region.maintainer_directory / name).read_bytes() for name in FILE_NAMES}
    if IS_CONTROL:
        first.run_command("update", "--advertise-host", "localhost")
    else:
        detectors = first.write_detectors([*first.detector_ids, "added"])
        first.run_command("update", "--detectors", detectors)
    expected = region.read_manifest()["sites"]["a"]
    time.sleep(3)

    region.stop_process(region.registrar)
    shutil.rmtree(region.public_directory)
    for name, content in backup.items():
        (region.maintainer_directory / name).write_bytes(content)
    region.start_registrar()

    def is_card_published():
        entry = region.read_manifest()["sites"]["a"]
        return all(entry[key] == expected[key] for key in ("host", "detectors"))

    is_published = bool(wait_until(is_card_published, 25))
    Site(region, "c").enroll(*OPTIONS)
    is_approved = bool(
        wait_until(lambda: "c" in first.read_file("site.toml")["approved_fingerprints"], 15)
    )
    summary = f"card sent again: {is_published}; new neighbor applied: {is_approved}"
    return not (is_published and is_approved), f"{summary}; problems: {first.list_problems()}"


run_test(test)

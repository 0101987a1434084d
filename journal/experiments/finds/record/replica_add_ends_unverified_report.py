"""QR4: After the first `replica add`, only the first replica has `readings_unverified`.

The site is stopped for over an interval, without its marker in memory. It then gets two replicas,
and its trainer is restarted. --control restarts it without replicas.
"""

import shutil
import time

from support import IS_CONTROL, run_test, start_servers, wait_until


def test_report(region):
    (site,) = region.create_sites("a")
    start_servers([site])
    site.stop_process()
    time.sleep(62)
    # The marker in memory belongs to the path, so a move removes it as a reboot does.
    site.directory = shutil.move(site.directory, region.root / "moved")
    start_servers([site])
    wait_until(lambda: "readings_unverified" in site.list_problems(), 20, "the report")
    others = [] if IS_CONTROL else [site.add_replica(), site.add_replica()]
    time.sleep(12)
    site.stop_process()
    time.sleep(3)
    start_servers([site])
    time.sleep(15)
    reports = ["readings_unverified" in each.list_problems() for each in [site, *others]]
    return not all(reports), f"readings_unverified at each replica: {reports}"


run_test(test_report)

"""QG5: a restart shortly after a deletion serves `null` for detectors that had a forecast.

One minute of yesterday is deleted at a site of 3,000 detectors, which is restarted 1 s later. The
control restarts it after the deletion has been screened.
"""

import time

from support import DAY_S, IS_CONTROL, Poller, count_nulls, format_time, run_test, wait_until


def check_restart(workspace):
    site = workspace.create_site(3000)
    end = site.import_history(28)
    site.start_process()
    site.wait_until_loaded()
    time.sleep(3)
    bounds = "--start", format_time(end - DAY_S), "--end", format_time(end - DAY_S + 60)
    site.run_command("delete", *bounds, "--yes")
    time.sleep(1)
    if IS_CONTROL:
        paths = [f"/v1/series?detector={name}" for name in site.detector_ids[::50]]
        wait_until(lambda: all(map(site.get_json, paths)), 200, "the screening")
        time.sleep(3)
    site.stop_process()
    site.start_process()
    poller = Poller(site, "/v1/forecast", count_nulls, 0.1)
    site.wait_until_loaded()
    time.sleep(1)
    nulls = [(x, count) for x, status, count in poller.stop_polling() if status == 200 and count]
    if not nulls:
        return False, "no response had a null"
    return True, f"up to {max(x for _, x in nulls)} nulls for {nulls[-1][0] - nulls[0][0]:.1f} s"


run_test(check_restart)

"""QD1 to QD4: a route's `closed` contradicts the road. The arguments select cases; default: all.

The route has 7 km, and takes 252 s in free flow. The controls are: a flow site (QD1), no event
(QD2), an interval of 60 s (QD3), and readings at detector d (QD4).
"""

import random
import subprocess
import sys
import time

from support import IS_CONTROL, format_time, run_command, run_script, write_table

DETECTOR_IDS, CASES = "abcdefghijkl", ("QD1", "QD2", "QD3", "QD4")
STANDSTILL_S = {"QD1": 900, "QD2": 360}


def import_history(site, case, interval_s, end):
    generator, rows = random.Random(1), [("timestamp", "detector_id", "flow", "speed", "occupancy")]
    for timestamp in range(end - 4 * 86_400, end, interval_s):
        for detector_id in DETECTOR_IDS:
            flow = max(generator.gauss(20, 3), 1)
            cells = round(flow * interval_s / 60), generator.randint(93, 107), round(flow / 250, 3)
            if detector_id in "cde" and timestamp >= end - STANDSTILL_S.get(case, 0):
                cells = 0, "", round(generator.uniform(0.95, 1), 3)
            if (case, detector_id) != ("QD4", "d") or IS_CONTROL:
                rows.append((format_time(timestamp), detector_id, *cells))
    path = write_table(site.root / "history.csv", rows)
    run_command("site", "import", site.directory, path, "--occupancy-unit", "fraction")


def check_route(site):
    interval_s = 3600 if cases == ["QD3"] and not IS_CONTROL else 60
    target = "occupancy" if cases == ["QD1"] and not IS_CONTROL else "flow"
    site.create_region(DETECTOR_IDS, "--target", target, "--interval", interval_s, "--replay")
    origin = int(time.time()) // 3600 * 3600

    def declare_period(kind, detectors, start_s, end_s):
        times = "--start", format_time(origin + start_s), "--end", format_time(origin + end_s)
        run_command("site", "plan", site.directory, kind, "--detectors", detectors, *times)

    import_history(site, case := cases[0], interval_s, origin)
    if case == "QD2" and not IS_CONTROL:
        declare_period("event", "a,b,c,d,e,f,g", -7200, 7200)
    elif case == "QD3":
        declare_period("closure", "d", 120, 7200)
    elif case == "QD4":
        declare_period("closure", "d", -600, 300)
    rows = [("route_id", "detector_id", "length_m"), *(("ring", x, 1000) for x in "abcdefg")]
    run_command("site", "routes", site.directory, write_table(site.root / "routes.csv", rows))
    site.start_process()
    time.sleep(4)
    route = site.get_json("/v1/routes/ring")
    if route["origin"] != format_time(origin):
        raise ValueError(f"the origin is {route['origin']}, and not {format_time(origin)}")
    speeds = site.get_json("/v1/forecast?detectors=d&include=speed")["speed"]["d"]
    seconds = route["travel_time_s"][0]
    has_bug = route["closed"][0] if case == "QD4" else seconds is not None and seconds < 330
    return has_bug, (
        f"{case}: the route takes {route['travel_time_s']} s, `closed` is {route['closed']}, "
        f"its flags are {route['detector_flags']}, and d has the speeds {speeds}"
    )


if len(cases := [case for case in CASES if case in sys.argv] or CASES) == 1:
    run_script(check_route)
command = [sys.executable, __file__, *["--control"] * IS_CONTROL]
sys.exit(max(subprocess.run([*command, case]).returncode for case in cases))

"""Checks that a small post to many days, which its client abandons, replaces no later correction.

Other posts keep the bulk queue busy. Site a has three replicas, and b none. It also repeats the
keys of posts that the release in OLD_BIN has stored. With --control, no post is abandoned.
"""

import itertools
import random
import threading
import time

from support import (
    IS_CONTROL,
    NEW_PROGRAM,
    OLD_PROGRAM,
    format_table,
    log,
    run_test,
    start_servers,
)

PATH, DAY_S = "/v1/readings?source_interval=60", 86_400
START = int(time.time()) // 60 * 60 - 300 * DAY_S


def create_cells(detector_id, minute, flow, day_count=40):
    return {(START + day * DAY_S + 60 * minute, detector_id): flow for day in range(day_count)}


def post_other_days(site, stopped):
    for flow in itertools.count(1):
        if stopped.wait(0.05):
            return
        cells = create_cells(site.detector_ids[1], 0, flow % 900, 250)
        site.send_request(PATH, format_table(cells), timeout_s=60)


def post_corrections(site):
    """Return the confirmed corrections."""
    expected, stopped = {}, threading.Event()
    threading.Thread(target=post_other_days, args=(site, stopped), daemon=True).start()
    for minute in range(30):
        cells = create_cells(site.detector_ids[0], minute, 5)
        headers = {"Idempotency-Key": f"key-{minute}"} if minute % 2 else {}
        timeout_s = 60 if IS_CONTROL else random.choice([0.002, 0.01, 0.05, 0.2, 0.5])
        site.send_request(PATH, format_table(cells), headers=headers, timeout_s=timeout_s)
        corrections = dict.fromkeys(random.sample(sorted(cells), 3), 9)
        for cell in corrections:
            site.post_cells({cell: 9})
        expected |= corrections
    stopped.set()
    time.sleep(5)
    return expected


def test_posts(region):
    sites = region.create_sites("ab", OLD_PROGRAM)
    start_servers(sites)
    members = [sites[0], sites[0].add_replica(), sites[0].add_replica(), sites[1]]
    headers, is_wrong = {"Idempotency-Key": "before"}, False
    for site in sites:
        cells = create_cells(site.detector_ids[2], 0, 5)
        site.send_request(PATH, format_table(cells), headers=headers)
        site.post_cells({min(cells): 9})
    for each in members:
        each.stop_process()
        each.program = NEW_PROGRAM
    start_servers(members)
    for site in (next(x for x in members if x.get_role() == "follower"), sites[1]):
        cells = create_cells(site.detector_ids[2], 0, 5)
        status, _ = site.send_request(PATH, format_table(cells), headers=headers)
        expected = post_corrections(site)
        expected[min(cells)] = 9
        exported = site.export_cells("--end", time.strftime("%F", time.gmtime(START + 50 * DAY_S)))
        wrong = {key: exported.get(key) for key, x in expected.items() if exported.get(key) != x}
        log(site.site_id, status, sorted({(x[0] - START) % DAY_S // 60 for x in wrong}))
        is_wrong |= bool(wrong or status != 200)
    return is_wrong, "see the lines above"


run_test(test_posts)

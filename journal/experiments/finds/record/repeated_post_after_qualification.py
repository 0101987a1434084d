"""QR5: After `site update --qualify-ids`, the repetition of an earlier post gets 409.

The repetition has the same key and body. --control updates the detectors without qualifying them.
"""

import time

from support import IS_CONTROL, format_table, run_test, start_servers, wait_until


def test_repetition(region):
    (site,) = region.create_sites("a")
    start_servers([site])
    body = format_table({(int(time.time()) // 60 * 60 - 600, "a00"): 7})
    arguments, headers = ("/v1/readings", body), {"Idempotency-Key": "0f4c2a"}
    first_status, _ = site.send_request(*arguments, headers=headers)
    options = () if IS_CONTROL else ("--qualify-ids",)
    site.run_command("update", "--detectors", region.root / "a.csv", *options)
    expected_id = "a00" if IS_CONTROL else "a/a00"
    wait_until(lambda: expected_id in site.get_json("/v1/forecast").get("forecasts", ()), 30, "ids")
    status, reply = site.send_request(*arguments, headers=headers)
    return status != 200, f"the post got {first_status}, and its repetition {status} {reply!s:.160}"


run_test(test_repetition)

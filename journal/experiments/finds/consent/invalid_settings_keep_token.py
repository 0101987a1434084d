"""QH3: a token whose whole line is removed from an invalid site.toml keeps working.

With --control, the line stays, with an empty list.
"""

import re
import time

from support import IS_CONTROL, Site, run_test, send_request, wait_until


def test(region):
    region.create_manifest([("a", "b")])
    region.start_registrar()
    site = Site(region, "a")
    site.enroll()
    site.start_process()
    token = site.read_file("site.toml")["read_tokens"][0]
    wait_until(lambda: send_request(site.api_port, "/v1/status", token)[0] == 200, 60, "a status")
    path = site.directory / "site.toml"
    line = "read_tokens = []\nmisspelled = 1" if IS_CONTROL else ""
    path.write_text(re.sub(r"read_tokens = \[[^\]]*\]", line, path.read_text()))
    assert token not in path.read_text()
    time.sleep(6)
    status = send_request(site.api_port, "/v1/status", token)[0]
    return status == 200, f"the removed token gets {status}; problems: {site.list_problems()}"


run_test(test)

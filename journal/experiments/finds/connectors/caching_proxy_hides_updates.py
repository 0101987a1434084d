"""QB11: Behind Squid with its default caching, a source misses all updates after a feed's outage.

It needs Debian's `squid` on PATH. SQUID_SHARE names its data directory, if that is not installed.
"""

import os
import time
from email.utils import formatdate

from support import (
    IS_CONTROL,
    PROXY_PORT,
    format_csv,
    get_past_time,
    run_cases,
    send_response,
    wait_until,
)

SHARE = os.environ.get("SQUID_SHARE", "/usr/share")
OUTAGE_S, UPDATE_COUNT = 5 * 3600, 10
SQUID_SETTINGS = f"""http_port 127.0.0.1:{PROXY_PORT}
http_access allow localhost
refresh_pattern . 0 20% 4320
visible_hostname localhost
dns_nameservers 127.0.0.1
pinger_enable off
pid_filename none
access_log none
cache_log /dev/null
shutdown_lifetime 0 seconds
unlinkd_program /bin/true
logfile_daemon /bin/true
mime_table /dev/null
icon_directory {SHARE}/squid/icons
error_directory {SHARE}/squid-langpack/templates
"""


def pull_through_proxy(region):
    site, start = region.create_site(), get_past_time(3600)
    versions, request_times = [({(start - OUTAGE_S, "a"): 1}, time.time() - OUTAGE_S)], []

    def serve_newest_values(handler):
        flows, modification_time = versions[-1]
        request_times.append(time.time())
        headers = [("Last-Modified", formatdate(modification_time, usegmt=True))]
        send_response(handler, format_csv(flows), headers=headers)

    url = region.start_http_server(serve_newest_values)
    command = ["squid", "-N", "-n", f"test{PROXY_PORT}", "-f"]
    command.append(region.write_file("squid.conf", SQUID_SETTINGS))
    region.start_listener(command, "127.0.0.1", PROXY_PORT)
    site.save_source("feed", "--url", f"{url}/flows.csv", "--every", 1)
    site.start_and_wait(**({} if IS_CONTROL else {"http_proxy": f"http://127.0.0.1:{PROXY_PORT}"}))
    wait_until(site.export_flows, 30, "the source stores nothing")
    for index in range(UPDATE_COUNT):
        versions.append(({(start + 60 * index, "a"): 10 + index}, time.time()))
        time.sleep(3)
    count = len(site.export_flows()) - 1
    return count < UPDATE_COUNT, (
        f"{count} of {UPDATE_COUNT} updates stored; the feed got {len(request_times)} requests; "
        f"problems {site.list_problems('source')}"
    )


run_cases(pull_through_proxy)

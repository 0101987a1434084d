"""During a flood, clients that open an HTTPS connection for each request must still be served.

3,000 connections saturate a server. CLIENT_COUNT threads each connect, ask, close and repeat, with
a timeout of 2 s. The control has no flood.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import support

CLIENT_COUNT, DURATION_S, TIMEOUT_S = int(os.environ.get("CLIENT_COUNT", "200")), 10, 2


def check_clients():
    (site,) = support.create_site(50, "--https")
    site_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    site.start_process("--servers", 1, prefix=["taskset", "-c", site_cpu])
    os.sched_setaffinity(0, other_cpus)
    site.wait_until_ready()
    if not support.IS_CONTROL:
        support.start_flood(site, site.encode_get(), 3000)
    support.start_process("taskset", "-c", site_cpu, "python", "-c", "while True: pass")
    delays_s, end_time = [], time.monotonic() + DURATION_S

    def send_requests(_):
        while (start_time := time.monotonic()) < end_time:
            with suppress(OSError):
                site.send_request(site.encode_get())
            delays_s.append(time.monotonic() - start_time)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(send_requests, range(CLIENT_COUNT)))
    late_count = sum(delay_s > TIMEOUT_S for delay_s in delays_s)
    return late_count > len(delays_s) / 4, (
        f"{len(delays_s) / DURATION_S:.0f} requests/s, a median of "
        f"{sorted(delays_s)[len(delays_s) // 2]:.2f} s, and {late_count} of {len(delays_s)} late"
    )


support.run_script(check_clients)

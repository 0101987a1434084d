"""An idle site with one voter delays a small request that follows a large response.

One client asks for the whole site about once a second, and then for one detector. The control has
three voters.
"""

import statistics
import time

import support

DETECTOR_COUNT, ROUND_COUNT = 3000, 15


def check_latency():
    site, *others = support.create_site(DETECTOR_COUNT, "--replicas", 1 + 2 * support.IS_CONTROL)
    for each in site, *others:
        each.start_process()
    site.wait_until_ready()
    if not support.IS_CONTROL:
        options = "--host", "127.0.0.1", "--base-port", support.BASE_PORT + 50, "--serving-only"
        support.run_command("replica", "add", site.directory, support.DIRECTORY / "new", *options)
        support.Server(support.DIRECTORY / "new").start_process()
    time.sleep(10)
    site.wait_until_ready()
    client, delays_ms = site.open_socket(), []
    for _ in range(ROUND_COUNT):
        time.sleep(1.237)
        client.sendall(site.encode_get("/v1/forecast?include=typical,interval"))
        status, body = support.read_response(client)
        start_time = time.monotonic()
        client.sendall(site.encode_get("/v1/forecast?detectors=d0"))
        assert support.read_response(client)[0] == status == 200, body[:300]
        delays_ms.append(round(1000 * (time.monotonic() - start_time)))
    return statistics.median(delays_ms) > 10, f"after {len(body)} bytes, delays in ms: {delays_ms}"


support.run_script(check_latency)

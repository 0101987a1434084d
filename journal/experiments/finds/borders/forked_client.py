"""QP6: processes that inherit a used Client get each other's answers.

The parent requests one forecast and then forks, as with multiprocessing or a preloading server.
In the control, each child creates its own Client.
"""

import collections
import multiprocessing
import time

from support import base

from splitcast.client import Reading
from splitcast.errors import SplitcastError

DETECTOR_IDS, REQUEST_COUNT = "abcd", 200


def request_forecasts(site, client, detector_id, results):
    client, counts = site.create_client() if base.IS_CONTROL else client, collections.Counter()
    deadline = time.monotonic() + 30
    while counts.total() < REQUEST_COUNT and time.monotonic() < deadline:
        try:
            forecasts = client.get_forecast(detector_id).forecasts
            counts["correct" if detector_id in forecasts else "another detector"] += 1
        except SplitcastError as error:
            counts[type(error).__name__] += 1
    results.put(counts)


def check_forked_client(region):
    site = region.create_site(DETECTOR_IDS)
    site.start_and_wait()
    with site.create_client("write") as writer:
        writer.post_readings([Reading(base.get_past_time(60, 60), x, flow=5) for x in DETECTOR_IDS])
    client, context = site.create_client(timeout_s=2), multiprocessing.get_context("fork")
    client.get_forecast()
    results = context.Queue()
    for detector_id in DETECTOR_IDS:
        arguments = site, client, detector_id, results
        context.Process(target=request_forecasts, args=arguments, daemon=True).start()
    counts = sum((results.get(timeout=60) for _ in DETECTOR_IDS), collections.Counter())
    return counts.keys() != {"correct"}, dict(counts)


base.run_cases(check_forked_client)

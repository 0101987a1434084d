"""Sleeps between the batches of a busy site, as interrupt coalescing does. Import it to apply it.

journal/https-path.md has the results.
"""

import asyncio
import time

from splitcast.api.connection import HttpConnection

MIN_REQUESTS_PER_S = 400
SLEEP_S = 0.002

receive_data = HttpConnection.data_received
request_count, window_start, is_busy, is_scheduled = 0, 0.0, False, False


def sleep_after_batch():
    global is_scheduled
    is_scheduled = False
    time.sleep(SLEEP_S)


def count_request(self, data):
    global request_count, window_start, is_busy, is_scheduled
    receive_data(self, data)
    request_count += 1
    if request_count == 64:
        now = time.monotonic()
        is_busy = request_count / (now - window_start) > MIN_REQUESTS_PER_S
        request_count, window_start = 0, now
    if is_busy and not is_scheduled:
        is_scheduled = True
        asyncio.get_running_loop().call_soon(sleep_after_batch)


HttpConnection.data_received = count_request

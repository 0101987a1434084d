"""QT15: a forked process hangs in Client.close if other threads of its parent use the client.

In the control, the child sends a request first.
"""

import os
import signal
import threading
import warnings

from support import base

FORK_COUNT = 2000


def check_close(region):
    def send_requests():
        while not is_done.is_set():
            client.get_json("/v1/status")

    site, is_done, hang_count = region.create_site(), threading.Event(), 0
    site.start_and_wait()
    client = site.create_client()
    threads = [threading.Thread(target=send_requests) for _ in range(4)]
    for thread in threads:
        thread.start()
    warnings.simplefilter("ignore", DeprecationWarning)
    for _ in range(FORK_COUNT):
        if not (pid := os.fork()):
            signal.alarm(2)
            if base.IS_CONTROL:
                client.get_json("/v1/status")
            client.close()
            os._exit(0)
        hang_count += os.waitpid(pid, 0)[1] != 0
        if hang_count == 5:
            break
    is_done.set()
    for thread in threads:
        thread.join()
    return hang_count, f"{hang_count} of up to {FORK_COUNT} children hung for 2 s"


base.run_cases(check_close)

"""QT12: a backlog of large messages arrives while the source's process is paused for 2 s.

Mosquitto has `max_queued_messages 100`, and in the control its default of 1,000.
"""

import json
import os
import signal
import time
from pathlib import Path

from support import base, pulls

MESSAGE_COUNT, PADDING_BYTES = 450, 40_000


def find_source_process(site):
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with pulls.contextlib.suppress(OSError):
            if f"source feed {site.directory}" in path.read_text():
                return int(path.parent.name)
    raise base.SetupError("the source has no process")


def check_backlog(region):
    def publish_flows(flows):
        for (t, d), flow in flows.items():
            document = {"rows": [{"id": d, "time": t, "count": flow}], "x": "x" * PADDING_BYTES}
            message = publisher.publish("t", json.dumps(document), qos=1)
        message.wait_for_publish(30)

    site, url = region.create_site("a"), f"mqtt://127.0.0.1:{base.BROKER_PORT}/t"
    region.start_broker(settings="" if base.IS_CONTROL else "max_queued_messages 100\n")
    path = region.write_file("m.toml", base.format_mapping("json", records="rows"))
    site.save_source("feed", "--mqtt", url, "--mapping", path)
    site.start_and_wait()
    region.wait_for_subscriber()
    publisher, pid = pulls.connect_publisher(region), find_source_process(site)
    start = base.get_past_time(60 * MESSAGE_COUNT + 600)
    flows = {(start + 60 * index, "a"): 5 for index in range(MESSAGE_COUNT)}
    os.kill(pid, signal.SIGSTOP)
    publish_flows(flows)
    time.sleep(2)
    os.kill(pid, signal.SIGCONT)
    time.sleep(5)
    revisions = dict.fromkeys(list(flows)[-10:], 7)
    publish_flows(revisions)
    flows |= revisions
    base.wait_until(lambda: not pulls.count_missing(site, flows), 15, period_s=2)
    count, problems = pulls.count_missing(site, flows), site.list_problems("source")
    site.kill_process()
    site.start_and_wait()
    time.sleep(10)
    final_count = pulls.count_missing(site, flows)
    reverted_count = pulls.count_missing(site, revisions)
    return count or final_count, (
        f"{count} of {len(flows)} readings are missing; {problems}; after a restart, "
        f"{final_count} are missing or wrong, and {reverted_count} revisions are reverted"
    )


base.run_cases(check_backlog)

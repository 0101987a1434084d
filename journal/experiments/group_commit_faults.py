"""Checks P9 under bursts of posts at a site of 1,100 detectors, while it is killed or cannot write.

    python -m journal.experiments.group_commit_faults OUTPUT_DIRECTORY REPLICAS DURATION_S PORT

Each stream has its own scattered detectors, and repeats each post under its key until it gets 200.
Some posts race with a duplicate or a conflicting one, follow a malformed one, or are abandoned.
"""

import csv
import http.client
import io
import json
import random
import resource
import signal
import sys
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from datetime import datetime
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil

from splitcast.cluster.inventory import build_inventory
from splitcast.storage.readings.store import ReadingStore
from tests.support.cluster import get_json, run_command, start_command, wait_until
from verification.signals import signal_site

STREAM_COUNT = 12
output, (replica_count, duration_s, port) = Path(sys.argv[1]), map(int, sys.argv[2:])
output.mkdir(parents=True)
detector_ids = [*(f"a{index}" for index in range(1100)), "b0"]
rows = "".join(f"{key},{key[0]}\n" for key in detector_ids)
(output / "detectors.csv").write_text(f"detector_id,site_id\n{rows}")
(output / "links.csv").write_text("from_detector,to_detector\na5,b0\n")
timestamps = 60 * (int(time.time()) // 60 + np.arange(-180, 0))
flow = np.random.default_rng(0).poisson(20, (len(timestamps), len(detector_ids)))
np.savez(output / "readings.npz", timestamps=timestamps, detector_ids=detector_ids, flow=flow)
options = ["--readings", output / "readings.npz", "--time-zone", "UTC", "--base-port", port]
options += ["--site-replicas", "a", replica_count] if replica_count > 1 else []
run_command("region", "create", output / "region", "--topology", output, *options)
site, neighbor = build_inventory(output / "region")
replicas = site.list_replicas() if replica_count > 1 else [site]
processes, counts, is_done, acknowledged = {}, Counter(), threading.Event(), []


def start_replica(replica):
    log = stack.enter_context((output / f"{Path(replica.directory).name}.log").open("a"))
    command = start_command("site", "run", replica.directory, stderr=log)
    processes[replica.url] = stack.enter_context(command)


def send_post(cells, key, is_abandoned=False):
    rows = [{"timestamp": x, "detector_id": y, "flow": value} for (x, y), value in cells.items()]
    headers = {"Authorization": f"Bearer {site.write_token}", "Idempotency-Key": key}
    headers["Content-Type"] = "application/json"
    body, address = json.dumps({"readings": rows}), urlsplit(random.choice(replicas).url).netloc
    with (
        suppress(OSError, http.client.HTTPException),
        closing(http.client.HTTPConnection(address, timeout=30)) as connection,
    ):
        connection.request("POST", "/v1/readings", body if cells else body[:-3], headers)
        if not is_abandoned:
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        time.sleep(0.02 * random.random())
    return 0, {}


def repeat_post(cells, key):
    while (reply := send_post(cells, key))[0] not in (200, 409):
        counts[reply[0]] += 1
        assert reply[0] in (0, 503, 507), reply
        time.sleep(0.2)
    counts[reply[0]] += 1
    return reply


def run_stream(index):
    choice, own_ids = random.Random(index), detector_ids[index:-1:STREAM_COUNT]
    while not is_done.wait(0.1 * choice.random()):
        timestamp = (int(time.time()) // 60 - choice.choice([1, 1, 1, 2, 3, 40])) * 60
        cells = {(timestamp, x): choice.randint(15, 25) for x in choice.sample(own_ids, 20)}
        key, kind = uuid.uuid4().hex, choice.choice(["plain", "twin", "rival", "bad", "abandoned"])
        candidates = [cells]
        if kind == "bad":
            assert send_post({}, key)[0] in (0, 400, 503)
        elif kind == "abandoned":
            send_post(cells, key, is_abandoned=True)
        elif kind != "plain":
            candidates.append({x: y + (kind == "rival") for x, y in cells.items()})
        replies = list(executor.map(repeat_post, candidates, [key] * 2))
        statuses = [status for status, _ in replies]
        assert statuses.count(409) == (kind == "rival"), (kind, replies)
        change_ids = {reply["change_id"] for status, reply in replies if status == 200}
        assert len(change_ids) == 1, replies
        acknowledged.append((change_ids.pop(), candidates[statuses.index(200)]))


def inject_fault(kind, replica):
    server = psutil.Process(processes[replica.url].pid)
    children = server.children()
    if kind == "kill":
        signal_site(server.pid, signal.SIGKILL)
        processes[replica.url].wait()
        for path in random.sample(paths := [*Path(replica.directory).glob("state/history/*")], 2):
            with path.open("r+b") as file:
                file.seek(random.randrange(path.stat().st_size + 1))
                file.write(b"damage") if paths.index(path) % 2 else file.truncate()
        start_replica(replica)
    elif kind == "worker":
        for child in children:
            child.kill()
    else:
        for limit in (0, resource.RLIM_INFINITY):
            for child in children:
                with suppress(psutil.Error):
                    child.rlimit(resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))
            time.sleep(1.5)
    counts[kind] += 1


def check_exports(undone_ids):
    times, expected = timestamps.tolist(), {}
    for timestamp, row in zip(times, flow.tolist(), strict=True):
        expected |= {(timestamp, x): y for x, y in zip(detector_ids[:-1], row, strict=False)}
    stored = dict(expected)
    for change_id, cells in acknowledged:  # a change lacks the values that its post has repeated
        expected |= {
            x: y for x, y in cells.items() if change_id not in undone_ids or y == stored.get(x)
        }
        stored |= cells
    for replica in replicas:
        text = run_command("site", "export", replica.directory).stdout
        actual = {
            (int(datetime.fromisoformat(x["timestamp"]).timestamp()), x["detector_id"]): x["flow"]
            for x in csv.DictReader(io.StringIO(text))
        }
        differences = expected.items() ^ {x: float(y) for x, y in actual.items()}.items()
        print(len(actual), "readings,", len(differences), "differences", sorted(differences)[:6])


def wait_until_serving():
    wait_until(lambda: all(get_json(each, "/v1/forecast") for each in replicas), 180)


with ExitStack() as stack, ThreadPoolExecutor(3 * STREAM_COUNT) as executor:
    for each in (neighbor, *replicas):
        start_replica(each)
    wait_until_serving()
    text, prefix = run_command("site", "settings", site.directory).stdout, "operator_tokens = ["
    (output / "site.toml").write_text(text.replace(prefix, f'{prefix}"{site.write_token}",'))
    run_command("site", "apply", site.directory, output / "site.toml")  # replies get a change_id
    time.sleep(3)
    streams = [executor.submit(run_stream, index) for index in range(STREAM_COUNT)]
    end_time, kinds = time.monotonic() + duration_s, ["disk", "worker", "kill"]
    try:
        while time.monotonic() < end_time:
            count = len(acknowledged) + 60
            wait_until(lambda: len(acknowledged) > count, 120)  # noqa: B023
            inject_fault(kinds[0], random.choice(replicas))
            kinds = [*kinds[1:], kinds[0]]
    finally:
        is_done.set()
    for stream in streams:
        stream.result()
    wait_until_serving()
    print(dict(counts), len(acknowledged), "posts", flush=True)
    check_exports(undone_ids=[])
    undone_ids = random.sample([change_id for change_id, _ in acknowledged if change_id], 25)
    run_command("site", "undo", replicas[0].directory, *undone_ids, "--repeated", "keep")
    check_exports(undone_ids)

contents = []
for each in replicas:
    with closing(ReadingStore(Path(each.directory, "state"), 60)) as store:
        store.verify_content()
        with store.environment.begin_read() as transaction:
            contents.append(list(transaction.cursor()))
        print("version", store.get_version(), "commit", store.environment.get_commit_id())
print("identical stores:", all(item == contents[0] for item in contents))

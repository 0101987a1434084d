"""Split posts at a hub with two servers: undo, redo, repetition after a kill, and memory."""

import json
import os
import re
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import support

DETECTOR_IDS = [f"d{x:05}" for x in range(20)]


def check_cases():
    site = support.start_hub(end := int(time.time()) // 60 * 60, "--servers", 2)
    failures = []

    def read_flows():
        return support.read_flows(site, "--detectors", ",".join(DETECTOR_IDS))

    def post_cells(cells, key=None):
        body = support.encode_rows((*cell, flow) for cell, flow in cells.items())
        start_time = time.monotonic()
        status, reply = site.send_request(support.POST_PATH, body, key=key)
        print(len(body), status, reply[-130:], f"{time.monotonic() - start_time:.1f} s", flush=True)
        return json.loads(reply)

    def compare_flows(name, expected):
        if difference_count := len(read_flows().items() ^ expected.items()):
            failures.append((name, difference_count))
        print(name, difference_count, flush=True)

    def list_change_ids():
        text = support.run_command("site", "changes", site.directory)
        print(text)
        return re.findall(r"(?m)^(\w+) .* post: ", text)

    def find_worker_pid():
        pid = site.process.pid
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return int(max(children, key=read_resident_mb))

    def read_resident_mb(pid):
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) >> 8

    original = read_flows()
    cells = {(x, y): 77 for x in range(end - 27 * 3600, end - 600, 60) for y in DETECTOR_IDS}
    post_cells(cells, "first")
    [change_id] = list_change_ids()
    compare_flows("post", original | cells)
    support.run_command("site", "undo", site.directory, change_id)
    compare_flows("undo", original)
    post_cells(cells, "first")
    compare_flows("repetition after the undo", original)
    support.run_command("site", "redo", site.directory, change_id)
    compare_flows("redo", original | cells)

    later = {cell: 88 for cell in cells if cell[1] < "d00005"}
    correction = {(x, "d00000"): 99 for x in (end - 24 * 3600, end - 3600)}
    with ThreadPoolExecutor() as executor:
        executor.submit(post_cells, later, "second")
        time.sleep(3)
        os.kill(find_worker_pid(), signal.SIGKILL)
    support.wait_until(lambda: time.sleep(1) or "accepted" in post_cells(correction))
    print(Counter(read_flows().values()).most_common(3))
    support.wait_until(lambda: "accepted" in post_cells(later, "second"))
    _, change_id, _ = list_change_ids()
    compare_flows("repetition after a kill", original | cells | later | correction)
    support.run_command("site", "undo", site.directory, change_id)
    compare_flows("undo of both attempts", original | cells | correction)

    worker_pid, sizes_mb = find_worker_pid(), []
    for index in range(130):
        rows = ((end + 60 * (index % 2), f"d{x:05}", 30) for x in range(20_000))
        site.send_request(support.POST_PATH, support.encode_rows(rows))
        sizes_mb.append(read_resident_mb(worker_pid))
    return bool(failures), f"failures: {failures}; worker memory in MB: {sizes_mb[::10]}"


support.run_script(check_cases)

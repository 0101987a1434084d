"""Measure a site's PSS, before and after its worker is replaced, and the new worker's CPU time.

python journal/experiments/worker_fork_memory.py SITE_COUNT BASE_PORT

One site runs under `site run`, and several under `cluster up`. PYTHONPATH selects the source.
Only anonymous pages count, since the PSS of shared libraries depends on other programs.
"""

import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

COMMAND = [sys.executable, "-m", "splitcast"]


def read_anonymous_pss_mb(processes):
    total_kb = 0
    for process in processes:
        for line in Path(f"/proc/{process.pid}/smaps").read_text().splitlines():
            if re.match(r"[0-9a-f]+-", line):
                is_anonymous = len(line.split()) == 5 or line.endswith("]")
            elif is_anonymous and line.startswith("Pss:"):
                total_kb += int(line.split()[1])
    return total_kb / 1000


def list_workers(directory):
    processes = psutil.process_iter(["cmdline"])
    prefix = f"splitcast worker {directory}"
    return [item for item in processes if " ".join(item.info["cmdline"] or ()).startswith(prefix)]


site_count, base_port = sys.argv[1:]
with tempfile.TemporaryDirectory() as directory:
    options = ["--sites", site_count, "--history-days", "3", "--base-port", base_port]
    subprocess.run([*COMMAND, "region", "create", directory, *options], capture_output=True)
    is_alone = site_count == "1"
    arguments = (
        ["site", "run", f"{directory}/sites/s000"] if is_alone else ["cluster", "up", directory]
    )
    with subprocess.Popen(
        [*COMMAND, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT
    ) as supervisor:
        try:
            for label in ("first worker", "second worker"):
                time.sleep(8)
                workers = list_workers(directory)
                assert len(workers) == int(site_count)
                pss_mb = read_anonymous_pss_mb([*workers, *(item.parent() for item in workers)])
                cpu_s = sum(sum(item.cpu_times()[:2]) for item in workers)
                count = len(workers)
                print(f"{label}: {pss_mb / count:.1f} MB, {cpu_s / count:.2f} s;", end=" ")
                for worker in workers if label == "first worker" else ():
                    worker.kill()
        finally:
            supervisor.terminate()
print()

"""Run the harness of the current directory, and step the wall clock of its processes.

Usage: run.py STEP_S PAUSE_S PATTERN HARNESS_ARGUMENT...

Two seconds into each scenario whose name contains PATTERN, the sites and the generators get
SIGSTOP for PAUSE_S, and the wall clock gains STEP_S. With a PAUSE_S of 0 this is what a guest sees
of a suspension that its monotonic clock does not count. See journal/clock-steps.md.
"""

import mmap
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

step_s, pause_s, pattern, *arguments = sys.argv[1:]
with tempfile.TemporaryDirectory() as directory, open(f"{directory}/offset", "w+b") as file:
    file.truncate(8)
    offset_ns = memoryview(mmap.mmap(file.fileno(), 8)).cast("q")
    library, source = f"{directory}/preload.so", Path(__file__).with_name("preload.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", source, "-o", library], check=True)
    harness = psutil.Popen(
        [sys.executable, "-m", "verification.harness", *arguments],
        env=os.environ | {"LD_PRELOAD": library, "WALL_CLOCK_FILE": file.name},
        stderr=subprocess.PIPE,
        text=True,
    )
    for line in harness.stderr:
        print(line, end="", file=sys.stderr, flush=True)
        if re.match(rf"[\d:]+ \S*{pattern}", line):
            time.sleep(2)
            processes = harness.children(recursive=True) if float(pause_s) else []
            for process in processes:
                process.suspend()
            time.sleep(float(pause_s))
            offset_ns[0] += round(float(step_s) * 1e9)
            for process in processes:
                process.resume()
    sys.exit(harness.wait())

"""CPU time per site in each second of the minute, by thread, under a command's descendants.

python cpu_timeline.py python -m benchmarks.reference_load --sites 30 --rate 1500 ...
"""

import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import psutil

command, previous, totals = psutil.Popen(sys.argv[1:]), {}, defaultdict(float)
while command.poll() is None:
    time.sleep(1 - time.time() % 1)
    second = int(time.time()) - 1
    with suppress(psutil.Error, OSError):
        sites = [x for x in command.children(True) if "site run" in " ".join(x.cmdline())]
        for site in sites:
            for index, thread in enumerate(sorted(x.id for x in site.threads())):
                used = int(Path(f"/proc/{site.pid}/task/{thread}/schedstat").read_text().split()[0])
                role = "serving" if index == 0 else "other"
                totals[second, role] += (used - previous.get(thread, used)) / 1e6 / len(sites)
                previous[thread] = used
for role in ("serving", "other"):
    print(role, *(f"{key[0] % 60}:{value:.0f}" for key, value in totals.items() if key[1] == role))

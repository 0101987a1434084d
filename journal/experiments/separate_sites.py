"""Stand in for `cluster up DIR`: run each site as systemd does, in its own session and without
capabilities. Usage: separate_sites.py DIR"""

import json
import signal
import subprocess
import sys
from pathlib import Path

from splitcast.cluster.inventory import build_inventory, encode_inventory

directory = Path(sys.argv[-1])
inventory, processes = json.loads(encode_inventory(build_inventory(directory))), []
command = ["setpriv", "--bounding-set=-all", sys.executable, "-m", "splitcast", "site", "run"]
for site in inventory["sites"]:
    with (directory / "logs" / f"{site['site_id']}.log").open("ab") as log:
        arguments = [*command, site["directory"]]
        processes.append(subprocess.Popen(arguments, stderr=log, start_new_session=True))
    site["pid"] = site["replicas"][0]["pid"] = processes[-1].pid
(directory / "cluster.json").write_text(json.dumps(inventory))
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
signal.sigwait([signal.SIGTERM])
for process in processes:
    process.terminate()
for process in processes:
    process.wait()

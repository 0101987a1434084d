"""QO1: A snapshot on the link between replicas must not starve clients that do not use that link.

The trainer and its clients share one network namespace, which needs root. The other two replicas
are behind 5 Mbit/s with a queue of 400 ms. One of them restarts with an empty state/. The control
omits that restart.
"""

import os
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter

if not os.environ.get("HAS_NAMESPACE"):
    command = ["unshare", "--net", sys.executable, *sys.argv]
    os.execvpe("unshare", command, os.environ | {"HAS_NAMESPACE": "1"})

import support

CLIENT_COUNT, REQUEST_PERIOD_S, DURATION_S = 10, 0.01, 50


def create_namespace():
    """Return the prefix of the commands that run behind the link."""
    pid = support.start_process("unshare", "--net", "sleep", 1000).pid
    time.sleep(0.5)
    prefix = f"nsenter -t {pid} -n"
    commands = [f"ip link add name near type veth peer name far netns {pid}"]
    for start, device, numbers in ("", "near", [1]), (prefix, "far", [2, 3]):
        commands += [f"{start} ip address add 10.9.0.{x}/24 dev {device}" for x in numbers]
        commands += [f"{start} ip link set {name} up" for name in ("lo", device)]
        commands += [f"{start} sh -c 'echo reno > /proc/sys/net/ipv4/tcp_congestion_control'"]
    subprocess.run(" && ".join(commands), shell=True, check=True)
    return prefix.split()


def check_answer_rate():
    prefix = create_namespace()
    trainer, *followers = support.create_region(
        *("--sites", 1, "--detectors-per-site", 500, "--history-days", 7, "--replicas", 3),
        *("--hosts", "10.9.0.1,10.9.0.2,10.9.0.3", "--plain-http"),
    )
    trainer.start_process()
    for server in followers:
        server.start_process(prefix=prefix)

    def list_roles():
        replicas = trainer.get_json("/v1/status")["replication"]["replicas"]
        return [item["role"] for item in replicas.values() if item["has_vote"]]

    support.wait_until(lambda: list_roles() == ["trainer", "follower", "follower"])
    time.sleep(5)
    for start, device in ([], "near"), (prefix, "far"):
        command = f"tc qdisc add dev {device} root tbf rate 5mbit burst 32kb latency 400ms"
        subprocess.run([*start, *command.split()], check=True)
    detector_ids = list(trainer.get_json("/v1/forecast")["forecasts"])[:30]
    path, counts = f"/v1/forecast?detectors={','.join(detector_ids)}", Counter()
    statuses, start_time = Counter(), time.monotonic()

    def send_requests():
        connection = trainer.open_connection()
        while (elapsed_s := time.monotonic() - start_time) < DURATION_S:
            status, _ = trainer.send_request(path, connection=connection)
            statuses[status] += 1
            counts[int(elapsed_s // 5)] += status == 200
            time.sleep(REQUEST_PERIOD_S)

    threads = [threading.Thread(target=send_requests) for _ in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
    time.sleep(5)
    if not support.IS_CONTROL:
        followers[1].process.terminate()
        followers[1].process.wait()
        shutil.rmtree(followers[1].directory / "state")
        followers[1].start_process(prefix=prefix)
    for thread in threads:
        thread.join()
    rates = [counts[index] // 5 for index in range(DURATION_S // 5)]
    return sorted(rates)[2] < rates[0] / 2, (
        f"answers per second, in periods of 5 s: {rates}; statuses {dict(statuses)}; "
        f"roles {list_roles()}"
    )


support.run_script(check_answer_rate)

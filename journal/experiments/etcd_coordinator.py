"""The design that lost: etcd elects the trainer and stores the steps (journal/replication.md).

Three machines each run an etcd member and a candidate. The trainer holds a key under an etcd lease,
and saves a step with a transaction that is fenced by that key. A read is linearizable only if it
asks etcd for the step. Needs `etcd` on PATH; uses loopback ports from --base-port.
"""

import argparse
import base64
import http.client
import json
import os
import statistics
import subprocess
import tempfile
import threading
import time
from contextlib import suppress

import psutil

CHECKPOINT_BYTES = 140_000
ERRORS = (OSError, http.client.HTTPException)
is_polling = threading.Event()  # clear while costs are measured, since a watch costs nothing


def encode_bytes(data: bytes) -> str:
    return base64.b64encode(data).decode()


TRAINER_KEY, STEP_KEY, NUMBER_KEY = map(encode_bytes, (b"trainer", b"step", b"number"))


class Client:
    def __init__(self, port: int) -> None:
        self.connection = http.client.HTTPConnection("127.0.0.1", port, timeout=0.5)

    def call_method(self, path: str, body: dict) -> dict:
        try:
            self.connection.request("POST", f"/v3/{path}", json.dumps(body))
            reply = json.loads(self.connection.getresponse().read())
        except ERRORS:
            self.connection.close()
            raise
        if "error" in reply:
            raise OSError(reply["error"])
        return reply


class Candidate(threading.Thread):
    def __init__(self, port: int, commits: list) -> None:
        super().__init__(daemon=True)
        self.client, self.commits, self.is_dead = Client(port), commits, False

    def run(self) -> None:
        while not self.is_dead:
            with suppress(*ERRORS):
                if not self.client.call_method("kv/range", {"key": TRAINER_KEY}).get("kvs"):
                    self.run_trainer()
            is_polling.wait()
            time.sleep(0.05)  # a watch would save 25 ms on average

    def run_trainer(self) -> None:
        lease = self.client.call_method("lease/grant", {"TTL": 1})["ID"]  # etcd may raise it
        is_free = {"key": TRAINER_KEY, "target": "CREATE", "create_revision": 0}
        claim = {"request_put": {"key": TRAINER_KEY, "lease": lease}}
        reply = self.client.call_method("kv/txn", {"compare": [is_free], "success": [claim]})
        is_owner = is_free | {"create_revision": reply["header"]["revision"]}
        while reply.get("succeeded") and not self.is_dead:
            values = {STEP_KEY: os.urandom(CHECKPOINT_BYTES), NUMBER_KEY: b"%d" % len(self.commits)}
            puts = [
                {"request_put": {"key": k, "value": encode_bytes(v)}} for k, v in values.items()
            ]
            start = time.monotonic()
            reply = self.client.call_method("kv/txn", {"compare": [is_owner], "success": puts})
            if reply.get("succeeded"):
                self.commits.append((time.monotonic(), time.monotonic() - start, self))
            for _ in range(2):
                self.client.call_method("lease/keepalive", {"ID": lease})
                time.sleep(0.25)


def start_member(index: int, directory: str, base_port: int, timeout_ms: int) -> subprocess.Popen:
    peers = [f"http://127.0.0.1:{base_port + 3 + each}" for each in range(3)]
    client_url = f"http://127.0.0.1:{base_port + index}"
    options = {
        "name": f"m{index}",
        "data-dir": f"{directory}/{index}",
        "listen-client-urls": client_url,
        "advertise-client-urls": client_url,
        "listen-peer-urls": peers[index],
        "initial-advertise-peer-urls": peers[index],
        "initial-cluster": ",".join(f"m{each}={url}" for each, url in enumerate(peers)),
        "election-timeout": timeout_ms,
        "heartbeat-interval": timeout_ms // 10,
        "auto-compaction-mode": "revision",
        "auto-compaction-retention": 10,
        "snapshot-count": 100,
    }
    arguments = [f"--{name}={value}" for name, value in options.items()]
    return subprocess.Popen(["etcd", *arguments], stderr=subprocess.DEVNULL)


def measure_design(base_port: int, timeout_ms: int, duration_s: float) -> None:
    commits: list = []
    with tempfile.TemporaryDirectory() as directory:
        members = [start_member(index, directory, base_port, timeout_ms) for index in range(3)]
        candidates = [Candidate(base_port + index, commits) for index in range(3)]
        try:
            is_polling.set()
            for candidate in candidates:
                candidate.start()
            time.sleep(5)
            is_polling.clear()
            processes = [psutil.Process(member.pid) for member in members]
            before = [sum(process.cpu_times()[:2]) for process in processes]
            time.sleep(duration_s)
            cpu_ms = [
                round(1000 * (sum(process.cpu_times()[:2]) - initial) / duration_s, 1)
                for process, initial in zip(processes, before, strict=True)
            ]
            memory = [process.memory_full_info().uss // 10**6 for process in processes]
            commit_ms = 1000 * statistics.median(commit[1] for commit in commits)
            client, start = Client(base_port), time.monotonic()
            for _ in range(1000):
                client.call_method("kv/range", {"key": NUMBER_KEY})
            print(
                f"election timeout {timeout_ms} ms: CPU ms/s {cpu_ms}, private MB {memory}, "
                f"commit {commit_ms:.1f} ms, linearizable read {time.monotonic() - start:.2f} ms"
            )
            durations_s = []
            is_polling.set()
            for _ in range(8):
                index = candidates.index(commits[-1][2])
                candidates[index].is_dead = True
                members[index].kill()
                start = time.monotonic()
                while commits[-1][2] is candidates[index]:
                    time.sleep(0.01)
                durations_s.append(round(time.monotonic() - start, 2))
                members[index].wait()
                members[index] = start_member(index, directory, base_port, timeout_ms)
                candidates[index] = Candidate(base_port + index, commits)
                candidates[index].start()
                time.sleep(4)
            print(
                f"  from the loss of the trainer's machine to a successor: {sorted(durations_s)} s"
            )
        finally:
            for candidate, member in zip(candidates, members, strict=True):
                candidate.is_dead = True
                member.kill()
                member.wait()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7100)
    parser.add_argument("--duration", type=float, default=60)
    arguments = parser.parse_args()
    for election_timeout_ms in (1000, 300):
        measure_design(arguments.base_port, election_timeout_ms, arguments.duration)

"""The operators and clients of a run. Each method is one action, which a thread repeats."""

import itertools
import random
import shutil
import time
import tomllib
from collections.abc import Callable
from datetime import UTC, datetime

from verification.clock import get_time
from verification.commands.check import Event, Record
from verification.commands.site import Process, start_server

END_TIME = "2999-01-01T00:00:00Z"
RECENT_KEY_COUNT = 12


class Clients:
    def __init__(self, replicas: list[Process], neighbor_id: str, free_port: int) -> None:
        self.record = Record()
        self._replicas = replicas
        self._neighbor_id = neighbor_id
        self._free_port = free_port
        self._detector_id = replicas[0].site.detectors[0]
        self._numbers = itertools.count()
        self._tokens: dict[str, str] = {}  # by key
        self._removable: dict[str, list[tuple[str, str]]] = {"token": [], "annotation": []}
        self._keys: dict[str, list[str]] = {"annotation": [], "reading": [], "member": []}
        self._first_timestamp = int(time.time()) // 60 * 60 - 5 * 86_400
        self._highest_step = 0

    def change_token(self) -> None:
        replica, name = random.choice(self._replicas), f"t{next(self._numbers)}"
        if removed := self._take_removable("token"):
            key, name = removed
            self._run(
                key, False, replica, lambda: replica.run_command("site", "revoke-token", name)
            )
        elif token := self._run(
            key := f"token/{name}",
            True,
            replica,
            lambda: replica.run_command("site", "add-token", name, "--rate", 10_000),
        ):
            self._tokens[key] = token.strip()
            self._removable["token"].append((key, name))

    def change_annotation(self) -> None:
        """Its note is its key. Each has another start, and so another id."""
        replica, number = random.choice(self._replicas), next(self._numbers)

        def send_request(query: str, document: dict | None, method: str) -> dict | None:
            path, token = f"/v1/annotations{query}", replica.operator_token
            status, reply = replica.send_request(path, document, token, method)
            return reply if status == 200 else None

        def run_removal() -> str | None:
            return replica.run_command("site", "remove-annotation", annotation_id)

        if removed := self._take_removable("annotation"):
            key, annotation_id = removed
            query = f"?id={annotation_id}"
            send_removal = random.choice([run_removal, lambda: send_request(query, None, "DELETE")])
            self._run(key, False, replica, send_removal)
            return
        key, start = f"annotation/{number}", _format_time(4_000_000_000 + number)
        fields = {"detectors": [self._detector_id], "start": start, "end": END_TIME, "note": key}
        document = {"kind": "event", **fields}
        if reply := self._run(key, True, replica, lambda: send_request("", document, "POST")):
            self._keys["annotation"].append(key)
            self._removable["annotation"].append((key, reply["id"]))

    def change_block(self) -> None:
        replica, is_blocked = random.choice(self._replicas), random.random() < 0.5
        name, neighbor_id = "block" if is_blocked else "unblock", self._neighbor_id
        self._run(
            "block/", is_blocked, replica, lambda: replica.run_command("site", name, neighbor_id)
        )

    def apply_settings(self) -> None:
        """Add a token to a printed copy, which other commands outdate meanwhile.

        If an outdated copy applied, it would revive a token, delete one, or revert a block.
        """
        number, (printer, replica) = next(self._numbers), random.choices(self._replicas, k=2)
        key, token = f"token/applied{number}", f"applied-token-{number:08}"
        if not (text := printer.run_command("site", "settings")):
            return
        path = self._replicas[1].directory.with_name("edited.toml")
        path.write_text(text.replace("read_tokens = [", f'read_tokens = ["{token}",'))
        if self._run(key, True, replica, lambda: replica.run_command("site", "apply", path)):
            self._tokens[key] = token

    def change_members(self) -> None:
        """Add a fourth replica, run it for a moment, and remove it."""
        name = f"extra{next(self._numbers)}"
        key, directory = f"member/{name}", self._replicas[1].directory.with_name(name)
        options = ["--name", name, "--host", "127.0.0.1", "--base-port", self._free_port]
        options += random.choice([[], ["--serving-only"]])
        self._keys["member"].append(key)
        replica = random.choice(self._replicas)
        self._run(
            key,
            True,
            replica,
            lambda: replica.run_command("replica", "add", directory, *options),
        )
        server = start_server(directory) if directory.exists() else None
        time.sleep(random.uniform(1, 5))
        while self._may_be_member(name):
            replica = random.choice(self._replicas)
            self._run(
                key, False, replica, lambda r=replica: r.run_command("replica", "remove", name)
            )
        if server:
            server.kill()
            server.wait()
        shutil.rmtree(directory, ignore_errors=True)

    def post_reading(self) -> None:
        """Like a feed, it tries the replicas in turn. The key names the row of the export."""
        number = next(self._numbers)
        timestamp, flow = _format_time(self._first_timestamp - 60 * number), number % 50
        reading = {"timestamp": timestamp, "detector_id": self._detector_id, "flow": flow}
        key = f"reading/{timestamp},{self._detector_id},{flow}"
        for replica in random.sample(self._replicas, len(self._replicas)):
            start = get_time()
            if replica.send_request("/v1/readings", {"readings": [reading]})[1].get("accepted"):
                self.record.commands.append(Event(key, True, replica.name, start, get_time()))
                self.record.post_times.append(get_time())
                self._keys["reading"].append(key)
                return

    def observe_access(self, replica: Process, key_count: int = 1) -> None:
        keys = list(self._tokens)
        keys = keys[-RECENT_KEY_COUNT:] if key_count == 1 and random.random() < 0.8 else keys
        for key in random.sample(keys, min(key_count, len(keys))):
            path = random.choice(["/v1/forecast", "/v1/status", "/v1/archive"])
            start, status = get_time(), replica.send_request(path, token=self._tokens[key])[0]
            if status in (200, 401):
                self._add_answers(replica, start, {key: status == 200})

    def observe_site(self, replica: Process) -> None:
        start, (_, forecast) = get_time(), replica.send_request("/v1/forecast")
        if forecast.get("step", 0) > self._highest_step:
            self._highest_step = forecast["step"]
            self.record.step_times.append(get_time())
        if self._neighbor_id in forecast.get("neighbor_steps", ()):
            self._add_answers(replica, start, {"block/": False})
        start, (_, status) = get_time(), replica.send_request("/v1/status")
        for problem in status.get("problem_details", ()):
            self.record.problems.append((start, problem["code"], problem["subject"]))
        if status.get("serving") and not status["replication"]["replicas"][replica.name].get(
            "fault"
        ):
            members = {f"member/{name}" for name in status["replication"]["replicas"]}
            self._add_keys(replica, start, "member", members, 2)

    def observe_annotations(self, replica: Process, key_count: int = RECENT_KEY_COUNT) -> None:
        start = get_time()
        status, reply = replica.send_request("/v1/annotations", token=replica.operator_token)
        if status == 200:
            notes = {item.get("note") for item in reply["annotations"]}
            self._add_keys(replica, start, "annotation", notes, key_count)

    def observe_readings(self, replica: Process, key_count: int = 200) -> None:
        """An export reads the disk, so it counts only while the replica answers for readings."""

        def is_answering() -> bool:
            return replica.send_request("/v1/actuals", token=replica.operator_token)[0] == 200

        start, end = get_time(), _format_time(self._first_timestamp + 60)
        options = "--allow-outdated", "--end", end  # the store as it is, without a barrier
        if is_answering() and (export := replica.run_command("site", "export", *options)):
            rows = {"reading/" + ",".join(line.split(",")[:3]) for line in export.splitlines()}
            if is_answering():
                self._add_keys(replica, start, "reading", rows, key_count)

    def observe_everything(self, replica: Process) -> None:
        self.observe_access(replica, key_count=10**6)
        self.observe_annotations(replica, key_count=10**6)
        self.observe_readings(replica, key_count=10**6)
        settings = tomllib.loads(replica.run_command("site", "settings"))
        self._add_answers(replica, get_time(), {"block/": bool(settings["blocked_neighbors"])})

    def _run(self, key: str, is_present: bool, replica: Process, command: Callable) -> object:
        start, result = get_time(), command()
        event = Event(key, is_present, replica.name, start, get_time(), result is not None)
        self.record.commands.append(event)
        return result

    def _take_removable(self, kind: str) -> tuple[str, str] | None:
        items = self._removable[kind]
        return (
            items.pop(random.randint(-3, -1)) if len(items) > 5 and random.random() < 0.5 else None
        )

    def _may_be_member(self, name: str) -> bool:
        statuses = [replica.send_request("/v1/status")[1] for replica in self._replicas]
        views = [status["replication"]["replicas"] for status in statuses if status.get("serving")]
        return not views or any(name in view for view in views)

    def _add_keys(
        self, replica: Process, start: float, kind: str, present: set, key_count: int
    ) -> None:
        self._add_answers(
            replica, start, {key: key in present for key in self._keys[kind][-key_count:]}
        )

    def _add_answers(self, replica: Process, start: float, answers: dict[str, bool]) -> None:
        end = get_time()
        self.record.answers += [Event(*item, replica.name, start, end) for item in answers.items()]


def _format_time(timestamp: int) -> str:
    return f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%dT%H:%M:%SZ}"

"""Runs an operator's commands and faults in a region under load, and checks the clients' record.

Site a has three voters and a serving-only replica, and site b begins without replicas. Both pull
a URL, a directory and a broker. Each lane owns one detector, writes it in sequence, and compares
exports with its own model. --upgrade begins with the release in OLD_BIN. --control has no event.
"""

import argparse
import collections
import contextlib
import http.server
import itertools
import json
import random
import re
import shlex
import shutil
import signal
import threading
import time
import traceback
from urllib.parse import parse_qs, urlsplit

import numpy as np
from paho.mqtt import publish
from support import (
    NEW_PROGRAM,
    OLD_PROGRAM,
    Server,
    SetupError,
    compute_flows,
    format_table,
    format_time,
    log,
    parse_table,
    run_command,
    run_test,
    start_servers,
    wait_until,
)

EVENTS = (
    "kill,pause,kill_worker,kill_all,delete_state,add_replica,remove_replica,recover,replace_site,"
    "rotate_certificate,rotate_key,restart_registrar,disconnect,block,update_detectors,doctor,"
    "qualify,finalize,roll_back,roll_back,absence,absence,replace_key"
)
ABSENCE_EVENTS = "qualify", "finalize", "replace_key", "update_detectors", "rotate_key", "block"
LIVE_DETECTOR_COUNT, SOURCE_KINDS = 6, ("url", "directory", "mqtt")
LANE_COLUMNS = range(LIVE_DETECTOR_COUNT, LIVE_DETECTOR_COUNT + 5)
FALSE_CODES = {"readings_lost", "readings_unverified", "replica_diverged"}
MAX_INPUT_AGE, PULL_TIMEOUT_S = 3, 100


class Load:
    def __init__(self, region, options):
        self.region, self.options, self.random = region, options, random.Random(options.seed)
        self.stopped, self.answers = threading.Event(), []
        self.counts, self.violations = collections.Counter(), collections.defaultdict(list)
        self.failures, self.numbers = collections.Counter(), itertools.count()
        program = OLD_PROGRAM if options.upgrade else NEW_PROGRAM
        sites = region.create_sites("abc", program, ["--accept-neighbors"] * options.policy)
        self.members = {site.site_id: [site] for site in sites}
        self.locks = {key: [] for key in self.members}  # one per lane; an event may take all
        self.final_ids = collections.defaultdict(set)
        self.backups = {key: [] for key in self.members}
        self.feeds, self.models = collections.defaultdict(dict), {}
        self.created = int(time.time()) // 60 * 60
        self.start_feeds(sites[:2])
        self.approve_neighbors()
        start_servers(sites)
        for extra in ((), (), ("--serving-only",)):
            self.members["a"].append(sites[0].add_replica(*extra))

    def check(self, name, is_right, *example):
        self.counts[name] += 1
        if not is_right:
            self.violations[name].append(example)
            if len(self.violations[name]) < 4:
                log("VIOLATION", name, f"{example!s:.1500}")
        return is_right

    def start_feeds(self, sites):
        feeds, root = self.feeds, self.region.root

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                parts = urlsplit(self.path)
                since = int(parse_qs(parts.query)["since"][0])
                cells = {
                    key: x for key, x in dict(feeds[parts.path[1:]]).items() if key[0] >= since
                }
                with contextlib.suppress(OSError):
                    self.send_response(200)
                    self.send_header("Content-Length", len(body := format_table(cells).encode()))
                    self.end_headers()
                    self.wfile.write(body)

            def log_message(self, *arguments):
                pass

        port, self.broker_port = self.region.reserve_ports(1), self.region.reserve_ports(1)
        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.region.start_process(["mosquitto", "-p", self.broker_port], root / "broker.log")
        for site in sites:
            (directory := root / f"incoming-{site.site_id}").mkdir()
            url = f"http://127.0.0.1:{port}/{site.site_id}?since={{{{since:unix}}}}"
            broker = f"mqtt://127.0.0.1:{self.broker_port}/{site.site_id}/+"
            for kind, address in zip(SOURCE_KINDS, (url, directory, broker), strict=True):
                options = ("--every", 1) * (kind == "url") + ("--source-interval", 60)
                site.run_command("source", kind, f"--{kind}", address, *options)

    def repeat_command(self, site_id, *arguments, statuses=(0,)):
        """Return the successful result, and whether an earlier attempt has failed."""
        for attempt in range(200):
            result = random.choice(self.members[site_id]).run_command(*arguments, check=False)
            self.check("C52 no traceback", "Traceback" not in result.stderr, result.stderr[-1400:])
            if result.returncode in statuses and "Error:" not in result.stderr:
                return result, attempt > 0
            self.failures[re.sub(r"/\S+|\d+", "", f"{arguments[0]}: {result.stderr[:190]}")] += 1
            time.sleep(0.5)
        raise SetupError(f"{arguments} keeps failing: {result.output}")

    def post_cells(self, site_id, cells):
        """Repeat the post under one key, at any replica."""
        headers = {"Idempotency-Key": f"key-{next(self.numbers)}"}
        path, body = "/v1/readings?source_interval=60", format_table(cells)
        for _ in range(1000):
            server = random.choice(self.members[site_id])
            status, reply = server.send_request(path, body, headers=headers, timeout_s=3)
            if status == 200:
                self.check("A24 all rows are accepted", reply["accepted"] == len(cells), reply)
                return path, body, headers
            self.check("A31 a post gets no 4xx or 500", status in (0, 503), status, reply)
            time.sleep(0.2)
        raise SetupError(f"a post to {site_id} keeps failing: {reply}")

    def export_lane(self, site_id, detector_id, start):
        options = "--detectors", detector_id, "--start", format_time(start)
        options += "--end", format_time(start + 600 * 60)
        output = self.repeat_command(site_id, "export", *options)[0].stdout
        return parse_table(output.replace(f",{site_id}/", ","))

    def compare_lane(self, name, exported, expected, history):
        keys = exported.keys() | expected.keys()
        wrong = {x: (exported.get(x), expected.get(x)) for x in keys}
        wrong = {key: pair for key, pair in wrong.items() if pair[0] != pair[1]}
        return self.check(name, not wrong, sorted(wrong.items())[:4], history[-6:])

    def iterate_changes(self, site_id, column):
        """Posts, imports, deletions, undos and redos. All values are distinct."""
        detector_id, start = f"{site_id}{column:02}", self.created - 40 * 86_400
        generator, values = random.Random(self.random.random()), itertools.count(1)
        layers, posts, history = [], [], []
        path = self.region.root / f"{detector_id}.csv"
        while True:
            kind = generator.choice(["post", "repeat", "import", "delete", "switch", "switch"])
            first = start + 60 * generator.randrange(70)
            times = range(first, first + 60 * generator.randint(1, 30), 60)
            cells = dict.fromkeys(((each, detector_id) for each in times), next(values))
            final_ids = self.final_ids[site_id]
            switchable = [x for x in layers if x["ids"] and x["ids"][0] not in final_ids]
            if kind == "post":
                posts.append(self.post_cells(site_id, cells))
                layers.append({"cells": cells, "ids": [], "is_undone": False})
            elif kind == "repeat" and posts:
                url, body, headers = generator.choice(posts)
                status, _ = random.choice(self.members[site_id]).send_request(
                    url, body, headers=headers
                )
                self.check("D17 a repeated post gets no 409 (QR5)", status != 409, headers)
            elif kind == "switch" and switchable:
                layer = generator.choice(switchable)
                kind = ("redo" if layer["is_undone"] else "undo"), layer["ids"]
                self.repeat_command(site_id, kind[0], *layer["ids"])
                layer["is_undone"] = not layer["is_undone"]
            elif kind in ("import", "delete"):
                path.write_text(format_table(cells))
                options = path, "--overwrite", "--source-interval", 60
                if kind == "delete":
                    options = "--start", format_time(first), "--end", format_time(times.stop)
                    options += "--detectors", detector_id, "--yes"
                    cells = dict.fromkeys(cells)
                result, has_failed = self.repeat_command(site_id, kind, *options)
                match = re.search(r"site undo \S+ ([^`]+)`", result.output)
                ids = match[1].split() if match and not has_failed else []
                if match or has_failed:
                    layers.append({"cells": cells, "ids": ids, "is_undone": False})
            history.append((time.strftime("%M:%S"), kind, times, next(iter(cells.values()))))
            expected = {}
            for layer in layers:
                expected |= {} if layer["is_undone"] else layer["cells"]
            expected = {key: x for key, x in expected.items() if x is not None}
            self.models[site_id, detector_id, start] = expected
            exported = self.export_lane(site_id, detector_id, start)
            if not self.compare_lane("D1/D2/D17/K4/R16 changes", exported, expected, history):
                del self.models[site_id, detector_id, start]
                return
            yield

    def iterate_pulls(self, site_id, column, kind):
        """The source revises readings, and the operator corrects or deletes them."""
        detector_id, start = f"{site_id}{column:02}", self.created
        start -= 1800 if kind == "url" else 30 * 86_400
        generator, values = random.Random(self.random.random()), itertools.count(1)
        expected, history, unchecked = {}, [], {}
        if kind == "url":
            expected = self.export_lane(site_id, detector_id, start)
        sent = set()
        while True:
            action = generator.choice(["send", "send", "correct", "delete"])
            index, value = generator.randrange(12), next(values)
            cells = {(start + 60 * (index + x), detector_id): value for x in range(3)}
            if action == "send" or not sent >= cells.keys():
                action = "send"
                self.send_document(site_id, kind, cells, index, value)
                sent |= cells.keys()
                unchecked = cells
            elif action == "correct":
                self.post_cells(site_id, cells)
            else:
                options = "--start", format_time(min(cells)[0]), "--detectors", detector_id
                options += "--end", format_time(max(cells)[0] + 60), "--yes"
                self.repeat_command(site_id, "delete", *options)
                cells = dict.fromkeys(cells)
            history.append((time.strftime("%M:%S"), action, start + 60 * index, value))
            expected = {key: x for key, x in (expected | cells).items() if x is not None}
            self.models[site_id, detector_id, start] = expected
            deadline = time.monotonic() + PULL_TIMEOUT_S
            while True:
                exported = self.export_lane(site_id, detector_id, start)
                if unchecked.items() <= exported.items() or time.monotonic() > deadline:
                    break
                time.sleep(1.5)
            unchecked = {}
            if kind == "mqtt" and self.members[site_id][0].program == OLD_PROGRAM:
                expected = exported  # PS1
            if not self.compare_lane(f"U7/U16/U26/U30 {kind}", exported, expected, history):
                del self.models[site_id, detector_id, start]
                return
            yield

    def send_document(self, site_id, kind, cells, index, value):
        if kind == "url":
            self.feeds[site_id].update(cells)
        elif kind == "directory":
            (self.region.root / f"incoming-{site_id}/{value}.csv").write_text(format_table(cells))
        else:
            options = {"qos": 1, "retain": True, "port": self.broker_port, "hostname": "127.0.0.1"}
            publish.single(f"{site_id}/{index}", format_table(cells), **options)

    def iterate_restores(self, site_id):
        """A restore from the site's own past has no gap to fill, so no lane may notice it."""
        while True:
            path = self.region.root / f"{site_id}-{next(self.numbers)}.zip"
            self.repeat_command(site_id, "backup", path)
            self.backups[site_id].append(path)
            yield
            path = random.choice(self.backups[site_id])
            result, _ = self.repeat_command(
                site_id, "restore", path, "--readings-only", statuses=(0, 1)
            )
            is_filled = re.search(r"From the backup: [1-9]", result.output)
            self.check("K4/K9 a restore fills nothing", not is_filled, result.output)
            yield

    def iterate_tokens(self, site_id):
        while True:
            name = f"t{next(self.numbers)}"
            result = random.choice(self.members[site_id]).run_command(
                "add-token", name, check=False
            )
            if not result.returncode:
                token = result.stdout.split()[0]
                self.check_token(site_id, token, 401)
                yield
                server = random.choice(self.members[site_id])
                if not server.run_command("revoke-token", name, check=False).returncode:
                    self.check_token(site_id, token, 200)
                    yield
                    self.check_token(site_id, token, 200)
            yield

    def check_token(self, site_id, token, wrong_status):
        for server in list(self.members[site_id]):
            status, _ = server.send_request("/v1/routes", token=token, timeout_s=2)
            self.check("R8/A8 tokens", status != wrong_status, server.directory.name, status)

    def iterate_live_posts(self, site_id):
        for timestamp in itertools.count(self.created - 60, 60):
            while time.time() < timestamp + 61:
                yield
            flows = compute_flows(np.array([timestamp]), timestamp)[0].tolist()
            cells = {(timestamp, f"{site_id}{index:02}"): x for index, x in enumerate(flows)}
            cells = {key: x for key, x in cells.items() if int(key[1][1:]) not in LANE_COLUMNS}
            self.post_cells(site_id, cells)

    def run_lane(self, lock, steps, period_s):
        try:
            while not self.stopped.wait(random.uniform(0.5, 1.5) * period_s):
                with lock:
                    if next(steps, "end"):
                        return
        except Exception:
            self.check("each lane ends", False, traceback.format_exc()[-1200:])

    def poll_forecasts(self, site_id):
        while not self.stopped.wait(0.04):
            server, start = random.choice(self.members[site_id]), time.time()
            status, body = server.send_request("/v1/forecast", timeout_s=1.5)
            if status == 200:
                self.answers.append((server.directory.name, site_id, start, time.time(), body))

    @contextlib.contextmanager
    def suspend_lanes(self, site_id):
        with contextlib.ExitStack() as stack:
            for lock in self.locks[site_id]:
                stack.enter_context(lock)
            yield

    def run_event(self, kind, site_id):
        members, region = self.members[site_id], self.region
        trainers = [each for each in members if each.get_role() == "trainer"]
        server, duration_s = self.random.choice(members + trainers), self.random.choice([0.5, 2, 6])
        voters = [each for each in members if each.is_voter]
        log("event", kind, server.directory.name, [each.directory.name for each in members])
        if kind in ("kill", "kill_all") or (kind == "delete_state" and len(voters) > 2):
            victims = members if kind == "kill_all" else [server]
            for each in victims:
                each.stop_process(signal.SIGKILL)
            time.sleep(duration_s)
            if kind == "delete_state":
                shutil.rmtree(server.directory / "state")
            start_servers(victims)
        elif kind == "pause":
            server.send_signal(signal.SIGSTOP)
            time.sleep(duration_s)
            server.send_signal(signal.SIGCONT)
        elif kind == "kill_worker":
            server.send_signal(signal.SIGKILL, slice(1, None))
        elif kind == "add_replica" and len(members) < 4:
            members.append(server.add_replica(*self.random.choice([(), (), ("--serving-only",)])))
        elif kind == "remove_replica" and (len(voters) > 1 or not server.is_voter):
            name = server.get_replica_name()
            self.random.choice(members).run_command("replica remove", name)
            members.remove(server)
            time.sleep(duration_s)
            server.stop_process()
        elif kind == "recover" and len(members) > 1:
            with self.suspend_lanes(site_id):
                server.export_cells("--end", format_time(0))  # it catches up
                for each in members:
                    each.stop_process(signal.SIGKILL)
                server.run_command("replica recover", "--yes", "--accept-loss")
                members[:], server.is_voter = [server], True
                start_servers(members)
            members.append(server.add_replica())
            members.append(server.add_replica())
        elif kind == "replace_site":
            with self.suspend_lanes(site_id):
                self.replace_site(server, members)
        elif kind == "upgrade":
            for each in self.random.sample(members, len(members)):
                each.stop_process(self.random.choice([signal.SIGTERM, signal.SIGKILL]))
                if self.options.rolling:  # against the changelog, so only safety is promised
                    each.program = NEW_PROGRAM
                    each.start_process()
                time.sleep(duration_s + 4)
            for each in members:
                each.program = NEW_PROGRAM
            start_servers([each for each in members if not each.process])
        elif kind == "rotate_certificate":
            log(server.run_command("rotate-certificate", check=False).output[-200:])
        elif kind == "rotate_key":
            region.run_command("rotate-key")
        elif kind == "restart_registrar":
            region.stop_registrar()
            time.sleep(duration_s)
            region.start_registrar()
        elif kind in ("disconnect", "block"):
            self.cut_edge(kind, server)
        elif kind == "finalize":
            with self.suspend_lanes(site_id):
                self.record_final_ids(server)
                server.run_command("finalize", "--yes")
        elif kind == "roll_back":
            self.roll_back_state(server, members)
        elif kind == "absence" and len(voters) > 2:
            members.remove(server)
            server.stop_process(signal.SIGKILL)
            self.run_event(self.random.choice(ABSENCE_EVENTS), site_id)
            time.sleep(duration_s * 3)
            start_servers([server])
            members.append(server)
        elif kind == "replace_key":
            region.run_command("revoke", site_id)
            server.run_command("rotate-certificate", "--stolen")
            invitation = region.run_command("invite", site_id).stdout.strip()
            log(server.run_command("enroll", invitation, "--yes").output[-300:])
            time.sleep(4)
            self.approve_neighbors()
        elif kind in ("update_detectors", "qualify"):
            path = region.root / "detectors.csv"
            added = f"{site_id}x{next(self.numbers)}"
            path.write_text("\n".join(["detector_id", *server.detector_ids, added, ""]))
            options = ["--detectors", path] + ["--qualify-ids"] * (kind == "qualify")
            log(server.run_command("update", *options, check=False).output[-200:])
            self.post_cells(site_id, {(self.created - 60, added): 9})
        elif kind == "doctor":
            log(re.findall(r"(?m)^(?!ok).+", server.run_command("doctor", check=False).stdout))
        for each in members:
            each.wait_until_ready()
        self.check_edges(kind, site_id)
        self.check_reports(members, kind)

    def check_reports(self, members, kind):
        for each in members:
            codes = FALSE_CODES.intersection(each.list_problems())
            if not self.check("K32/K33/R42 no false report", not codes, kind, each.site_id, codes):
                each.run_command("dismiss-loss", check=False)

    def approve_neighbors(self):
        for members in self.members.values():
            members[0].run_command("refresh", check=False)
            members[0].run_command("approve", "--yes")

    def record_final_ids(self, server):
        changes = json.loads(server.run_command("changes", "--json").stdout)["changes"]
        self.final_ids[server.site_id] |= {each["change_id"] for each in changes}

    def roll_back_state(self, server, members):
        """Return state/ to an earlier copy. A site without replicas then restores a backup."""
        state, image = server.directory / "state", self.region.root / f"image-{next(self.numbers)}"
        is_replica = (server.directory / "replica.toml").exists()
        if is_replica and sum(each.is_voter for each in members) < 3:
            return
        server.stop_process()
        shutil.copytree(state, image, ignore=shutil.ignore_patterns("differences-*"))
        start_servers([server])
        time.sleep(15)
        with self.suspend_lanes(server.site_id):
            if not is_replica:
                self.record_final_ids(server)
            server.run_command("backup", path := image.with_suffix(".zip"))
            server.stop_process(signal.SIGKILL)
            shutil.rmtree(state)
            image.rename(state)
            if not is_replica:
                log(server.run_command("restore", path, check=False).output[:140])
                for each in state.glob("differences-*/*"):
                    if each.suffix == ".csv":
                        server.run_command("import", each, "--overwrite")
                    else:
                        for line in each.read_text().splitlines():
                            run_command(*shlex.split(line)[1:], "--yes")
            start_servers([server])
            if not is_replica:
                self.dismiss_loss(server)

    def dismiss_loss(self, server):
        time.sleep(2)
        server.run_command("dismiss-loss")
        wait_until(lambda: not FALSE_CODES.intersection(server.list_problems()), 15)

    def replace_site(self, server, members):
        region, path = self.region, self.region.root / f"{next(self.numbers)}.zip"
        server.run_command("backup", path)
        for each in members:
            each.stop_process(signal.SIGKILL)
        new = Server(
            region, server.site_id, path.with_name(f"restored-{path.stem}"), server.program
        )
        new.run_command("restore", path, "--restore-access")
        new.load_settings()
        options = "--advertise-host", "127.0.0.1", "--advertise-port", new.settings["peer_port"]
        log(new.run_command("update", *options, check=False).output)
        members[:] = [new]
        start_servers(members)
        self.dismiss_loss(new)

    def cut_edge(self, kind, server):
        other = "b" if server.site_id == "a" else "a"
        for is_cut in (True, False):
            if kind == "block":
                server.run_command("block" if is_cut else "unblock", other)
            else:
                self.region.run_command("disconnect" if is_cut else "connect", "a", "b")
            if is_cut:
                time.sleep(8 if kind == "disconnect" else 3)
                used = self.members[other][0].get_json("/v1/forecast").get("neighbor_steps", ())
                self.check("M12/M17 a cut edge is unused", server.site_id not in used, kind)
        if kind == "disconnect" and not self.options.policy:
            time.sleep(2)
            self.approve_neighbors()

    def check_edges(self, *event):
        expected = {"a": {"b"}, "b": {"a", "c"}, "c": {"b"}}

        def list_edges():
            return {key: members[0].list_neighbors() for key, members in self.members.items()}

        is_right = wait_until(lambda: list_edges() == expected, 45)
        problems = is_right or {key: x[0].list_problems() for key, x in self.members.items()}
        self.check("M14/M18/M19/M22 all edges return", is_right, event, list_edges(), problems)

    def run_load(self):
        jobs = [(self.poll_forecasts, key) for key in self.members]
        for key in self.members:
            lanes = [(self.iterate_live_posts(key), 1)]
            if key != "c":
                lanes += [(self.iterate_changes(key, column), 2) for column in (6, 7)]
                lanes += [(self.iterate_pulls(key, *x), 3) for x in enumerate(SOURCE_KINDS, 8)]
                lanes += [(self.iterate_restores(key), 9), (self.iterate_tokens(key), 5)]
            for steps, period_s in lanes:
                self.locks[key].append(lock := threading.Lock())
                jobs.append((self.run_lane, lock, steps, period_s))
        threads = [threading.Thread(target=job[0], args=job[1:], daemon=True) for job in jobs]
        for thread in threads:
            thread.start()
        deadline = time.time() + self.options.duration
        if self.options.upgrade:
            time.sleep(40)
            self.region.program = NEW_PROGRAM
            self.run_event("restart_registrar", "c")
            for site_id in self.random.sample("abc", 3):
                self.run_event("upgrade", site_id)
        while time.time() < deadline:
            time.sleep(self.random.uniform(2, 6))
            if not self.options.control:
                kind = self.random.choice(self.options.events.split(","))
                self.run_event(kind, self.random.choice("aabb"))
        self.stopped.set()
        for thread in threads:
            thread.join()

    def check_stores(self):
        for site_id, members in self.members.items():
            exports = [each.run_command("export").stdout for each in members]
            self.check("R2 equal exports", all(x == exports[0] for x in exports), site_id)
            changes = {each.run_command("changes", "--json").stdout for each in members}
            self.check("R2 equal changes", len(changes) == 1, site_id)
            for (key, detector_id, start), expected in self.models.items():
                if key == site_id:
                    exported = self.export_lane(site_id, detector_id, start)
                    self.compare_lane("S6 the last state", exported, expected, [])
            self.check_reports(members, "end")
        for path in self.region.root.glob("*.log"):
            text = path.read_text().partition("Traceback")[2]
            self.check("no traceback in a log", not text, path.name, text[:1400])

    def check_forecasts(self):
        events = [(x[2], 0, x) for x in self.answers] + [(x[3], 1, x) for x in self.answers]
        highest, at_start = collections.defaultdict(dict), {}
        for _, is_receipt, answer in sorted(events, key=lambda event: event[:2]):
            name, site_id, start, _, body = answer
            if not is_receipt:
                at_start[id(answer)] = {key: dict(each) for key, each in highest.items()}
                continue
            before, values = at_start.pop(id(answer)), list(body.pop("forecasts").values())
            example = name, format_time(start), body, before.get(site_id)
            for field in ("step", "origin", "latest_reading"):
                value = body[field] or ""
                lowest = before.get(site_id, {}).get(field, value)
                self.check(f"R4/S20/S21 {field} never decreases", value >= lowest, *example)
                highest[site_id][field] = max(highest[site_id].get(field, value), value)
            used, missing = body["neighbor_steps"], body["missing_neighbors"]
            for key, step in used.items():
                newest = max(body["step"], before.get(key, {}).get("step", 0))
                self.check("S15 inputs are fresh", step >= newest - MAX_INPUT_AGE, *example)
            mode = "local_only" if not used else "partial" if missing else "joint"
            self.check("S16 the mode matches the tags", body["mode"] == mode, *example)
            is_right = all(x and 15 < x < 70 for row in values[:LIVE_DETECTOR_COUNT] for x in row)
            self.check("A11 values are plausible", is_right, values, *example)


def check_load(region):
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"seed": 1, "duration": 240, "events": EVENTS}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    for name in ("control", "upgrade", "policy", "rolling"):
        parser.add_argument(f"--{name}", action="store_true")
    load = Load(region, parser.parse_args())
    try:
        load.run_load()
        load.check_stores()
    finally:
        load.stopped.set()
        load.check_forecasts()
        for cause, count in load.failures.most_common(25):
            print(f"{count} commands: {cause.strip()}")
        for name, count in sorted(load.counts.items()):
            print(f"{len(load.violations.get(name, ()))} of {count}: {name}")
    return bool(load.violations), f"{len(load.violations)} checks failed"


run_test(check_load)

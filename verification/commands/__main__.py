"""Usage: python -m verification.commands DIRECTORY [--rounds N] [FAULT...]"""

import argparse
import random
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from verification.clock import get_time
from verification.commands.check import DELAYS_S, Fault, Record, check_record, measure_gap
from verification.commands.clients import Clients
from verification.commands.faults import INJECTORS
from verification.commands.site import Process
from verification.harness.commands import create_region
from verification.harness.deployment import wait_until

SITE_ID = "s000"
RECOVERY_TIMEOUT_S = 60.0


def wait_for_trainer(replicas: list[Process]) -> Process:
    """Return once all serve, and none has a fault that would keep it from training."""
    views: list[dict] = []

    def is_healthy() -> bool:
        statuses = [replica.send_request("/v1/status")[1] for replica in replicas]
        views[:] = [status["replication"] for status in statuses if status.get("serving")]
        return (
            len(views) == len(replicas)
            and any(view["role"] == "trainer" for view in views)
            and not any(view["replicas"][view["name"]].get("fault") for view in views)
        )

    if not wait_until(is_healthy, RECOVERY_TIMEOUT_S):
        raise RuntimeError(f"the site has not recovered after {RECOVERY_TIMEOUT_S} s: {views}")
    return replicas[[view["role"] for view in views].index("trainer")]


def inject_faults(kinds: list[str], replicas: list[Process], clients: Clients) -> None:
    """Each kind hits the trainer in the first round, a follower in the second, and so on."""
    for index, kind in enumerate(kinds):
        trainer = wait_for_trainer(replicas)
        followers = [replica for replica in replicas if replica is not trainer]
        target = random.choice(followers) if kinds[:index].count(kind) % 2 else trainer
        print(time.strftime("%T"), kind, target.name, file=sys.stderr)
        start = get_time()
        INJECTORS[kind](target, [each for each in replicas if each is not target])
        clients.record.faults.append(Fault(kind, target.name, start, get_time()))
    wait_for_trainer(replicas)


def run_commands(directory: Path, kinds: list[str], base_port: int) -> Record:
    options = ["--detectors-per-site", 8, "--history-days", 2, "--site-replicas", SITE_ID, 3]
    site, neighbor = create_region(
        directory, "--sites", 2, "--base-port", base_port, *options
    ).sites
    replicas = [Process(each, f"r{each.replica_number}") for each in site.list_replicas()]
    clients, stop_event = Clients(replicas, neighbor.site_id, base_port + 20), threading.Event()
    actions: list[tuple[Callable[[], None], float]] = [  # each with its mean pause in seconds
        *[(clients.change_token, 0.3), (clients.change_annotation, 0.5)] * 2,
        *[(clients.post_reading, 0.4)] * 3,
        (clients.change_block, 5.0),
        (clients.apply_settings, 1.0),
        (clients.change_members, 5.0),
    ]
    for replica in replicas:
        actions += [
            (partial(clients.observe_access, replica), 0.02),
            (partial(clients.observe_site, replica), 0.1),
            (partial(clients.observe_annotations, replica), 0.1),
            (partial(clients.observe_readings, replica), 8.0),
        ]

    def repeat_action(action: Callable[[], None], pause_s: float) -> None:
        while not stop_event.wait(random.uniform(0, 2 * pause_s)):
            action()

    with ExitStack() as stack:
        for process in (*replicas, Process(neighbor, neighbor.site_id)):
            process.start_server()
            stack.callback(process.kill_server)
        wait_for_trainer(replicas)
        executor = stack.enter_context(ThreadPoolExecutor(len(actions)))
        futures = [executor.submit(repeat_action, *each) for each in actions]
        try:
            inject_faults(kinds, replicas, clients)
        finally:
            stop_event.set()
        for future in futures:
            future.result()
        time.sleep(max(DELAYS_S.values()))
        for replica in replicas:
            clients.observe_everything(replica)
    return clients.record


def main() -> None:
    parser = argparse.ArgumentParser(description=sys.modules[__package__].__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the region and the logs")
    parser.add_argument("faults", nargs="*", help=f"default: {' '.join(INJECTORS)}")
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--base-port", type=int, default=18_000, help="the first of 23 free ports")
    arguments = parser.parse_intermixed_args()
    kinds = (arguments.faults or list(INJECTORS)) * arguments.rounds
    record = run_commands(arguments.directory, kinds, arguments.base_port)
    succeeded_count = sum(command.has_succeeded for command in record.commands)
    print(f"{succeeded_count} of {len(record.commands)} commands succeeded")
    applied = [each.has_succeeded for each in record.commands if "/applied" in each.key]
    print(f"{sum(applied)} of {len(applied)} copies of the settings were applied")
    for kind in dict.fromkeys(kinds):
        faults = [fault for fault in record.faults if fault.kind == kind]
        posts, steps = (
            max(measure_gap(times, fault) for fault in faults)
            for times in (record.post_times, record.step_times)
        )
        print(f"{kind}: at most {posts:.1f} s without a post, and {steps:.1f} s without a step")
    findings = check_record(record)
    for finding in findings:
        counts = f"{finding.violation_count} of {finding.checked_count} violated"
        print(f"{finding.description}: {counts}", *finding.examples, sep="\n  ")
    answered_kinds = {answer.key.partition("/")[0] for answer in record.answers}
    if missing_kinds := {"token", "annotation", "reading"} - answered_kinds:
        sys.exit(f"no answer was checked for {sorted(missing_kinds)}")
    sys.exit(any(finding.violation_count for finding in findings))


if __name__ == "__main__":
    main()

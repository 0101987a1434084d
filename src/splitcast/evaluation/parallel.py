"""Runs groups of communicating sites on all available cores.

A site is a generator that yields the bytes it sends in a round, per neighbor, and is resumed with
the bytes sent to it in that round. What a site receives never depends on the process that hosts
it, so the results are the same for any core count.
"""

import math
import multiprocessing
import os
import queue
import signal
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from multiprocessing.queues import Queue
from typing import Any, NamedTuple

from splitcast.errors import SplitcastError
from splitcast.system.parent_monitor import start_parent_monitor

PROGRESS_EVENT_COUNT = 100  # per worker
POLL_INTERVAL_S = 0.5

Frames = dict[str, bytes]  # by neighbor id
SiteProgram = Callable[[], Generator[Frames, Frames, Any]]
ProgressCallback = Callable[[float], None]  # receives the completed fraction

_CONTEXT = multiprocessing.get_context("forkserver")
_CONTEXT.set_forkserver_preload(["splitcast.evaluation.backtest"])


@dataclass(frozen=True)
class Job:
    """Sites that run in lockstep. Each program is picklable and yields `round_count` times."""

    key: Any  # returned with the results
    programs: dict[str, SiteProgram]
    neighbors: dict[str, tuple[str, ...]]
    round_count: int
    cost: float  # relative estimate of the CPU time


class _Progress(NamedTuple):
    cost: float


class _Results(NamedTuple):
    pid: int
    job_key: Any
    by_site: dict[str, Any]


_Event = _Progress | _Results | SplitcastError


def run_jobs(
    jobs: list[Job], report_progress: ProgressCallback, core_count: int | None = None
) -> Iterator[tuple[Any, str, Any]]:
    """Yield (job key, site id, the program's return value) as sites finish."""
    core_count = core_count or len(os.sched_getaffinity(0))
    total_cost = sum(job.cost for job in jobs)
    waiting = [(job, _split_sites(job, core_count * (job.cost / total_cost))) for job in jobs]
    events: Queue[_Event] = _CONTEXT.Queue()
    # Each process is stored with its inboxes, which must outlive its start.
    running: dict[int | None, tuple[BaseProcess, object]] = {}
    completed_cost = 0.0
    try:
        while waiting or running:
            for job, groups in waiting.copy():
                if len(running) + len(groups) <= core_count:
                    waiting.remove((job, groups))
                    running.update(_start_workers(job, groups, events))
            event = _wait_for_event(events, [process for process, _ in running.values()])
            if isinstance(event, _Progress):
                completed_cost += event.cost
                report_progress(completed_cost / total_cost)
                continue
            running.pop(event.pid)[0].join()
            for site_id, result in event.by_site.items():
                yield event.job_key, site_id, result
        report_progress(1.0)
    finally:
        for process, _ in running.values():
            process.kill()


def _split_sites(job: Job, core_share: float) -> list[list[str]]:
    site_ids = list(job.programs)
    size = math.ceil(len(site_ids) / math.ceil(core_share))
    return [site_ids[start : start + size] for start in range(0, len(site_ids), size)]


def _start_workers(
    job: Job, groups: list[list[str]], events: "Queue[Any]"
) -> Iterator[tuple[int | None, tuple[BaseProcess, object]]]:
    inboxes = [_CONTEXT.Queue() for _ in groups]
    worker_indices = {site_id: index for index, group in enumerate(groups) for site_id in group}
    for group in groups:
        programs = {site_id: job.programs[site_id] for site_id in group}
        cost = job.cost * len(group) / len(job.programs)
        part = Job(job.key, programs, job.neighbors, job.round_count, cost)
        process = _CONTEXT.Process(
            target=_run_worker, args=(part, worker_indices, inboxes, events), daemon=True
        )
        process.start()
        yield process.pid, (process, inboxes)


def _wait_for_event(events: "Queue[_Event]", processes: list[BaseProcess]) -> _Progress | _Results:
    while True:
        for process in processes:
            if process.exitcode:
                raise SplitcastError(f"a backtest worker exited with code {process.exitcode}")
        try:
            event = events.get(timeout=POLL_INTERVAL_S)
        except queue.Empty:
            continue
        if isinstance(event, SplitcastError):
            raise event
        return event


def _run_worker(
    job: Job, worker_indices: dict[str, int], inboxes: "list[Queue[Any]]", events: "Queue[Any]"
) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent handles it
    start_parent_monitor()
    try:
        _run_sites(job, _Router(job, worker_indices, inboxes), events)
    except SplitcastError as error:  # the parent reports it without a traceback
        events.put(error)


def _run_sites(job: Job, router: "_Router", events: "Queue[Any]") -> None:
    sites = {site_id: program() for site_id, program in job.programs.items()}
    received: dict[str, Any] = dict.fromkeys(sites)  # None starts a generator
    progress_rounds = max(job.round_count // PROGRESS_EVENT_COUNT, 1)
    for round_index in range(job.round_count):
        sent = {site_id: site.send(received[site_id]) for site_id, site in sites.items()}
        received = router.exchange_frames(round_index, sent)
        if (round_index + 1) % progress_rounds == 0:
            events.put(_Progress(job.cost * progress_rounds / job.round_count))
    results = {}
    for site_id, site in sites.items():
        try:
            site.send(received[site_id])
        except StopIteration as stop:
            results[site_id] = stop.value
        else:
            raise RuntimeError(f"site {site_id} ran more than {job.round_count} rounds")
    events.put(_Results(os.getpid(), job.key, results))


class _Router:
    """Exchanges one packet per round with each worker that hosts a neighbor."""

    def __init__(
        self, job: Job, worker_indices: dict[str, int], inboxes: "list[Queue[Any]]"
    ) -> None:
        self._site_ids = list(job.programs)
        self._worker_indices = worker_indices
        self._inboxes = inboxes
        self._index = worker_indices[self._site_ids[0]]
        self._peer_indices = {
            worker_indices[name] for site_id in job.programs for name in job.neighbors[site_id]
        } - {self._index}
        # By round, since a peer can be one round ahead. Entries are (sender, recipient, data).
        self._packets: dict[int, list[list[tuple[str, str, bytes]]]] = {}

    def exchange_frames(self, round_index: int, sent: dict[str, Frames]) -> dict[str, Frames]:
        outgoing: dict[int, list[tuple[str, str, bytes]]] = {
            index: [] for index in (self._index, *self._peer_indices)
        }
        for sender, frames in sent.items():
            for recipient, data in frames.items():
                outgoing[self._worker_indices[recipient]].append((sender, recipient, data))
        for index in self._peer_indices:
            self._inboxes[index].put((round_index, outgoing[index]))

        packets = self._packets.setdefault(round_index, [])
        packets.append(outgoing[self._index])
        while len(packets) < len(outgoing):
            packet_round, packet = self._inboxes[self._index].get()
            self._packets.setdefault(packet_round, []).append(packet)
        received: dict[str, Frames] = {site_id: {} for site_id in self._site_ids}
        for sender, recipient, data in sorted(entry for packet in packets for entry in packet):
            received[recipient][sender] = data
        del self._packets[round_index]
        return received

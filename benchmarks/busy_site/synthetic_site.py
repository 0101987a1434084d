"""Runs a site's real servers with a worker that publishes random forecasts and runs no model.

Usage: python -m benchmarks.busy_site.synthetic_site SITE_DIR NEIGHBOR_COUNT [SERVER_COUNT]

It makes 2 steps a second, and a third of the detectors have a flag. At a large site, each step
changes three whole blocks and a hundredth of the detectors, which lie in most of the other blocks.
Each minute, and at once on SIGUSR1, the origin moves and every detector changes. It follows a
change of the site's detectors.
"""

import os
import signal
import sys
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
from msgspec import msgpack

from splitcast.ipc.interfaces import ServerInterface, WorkerArguments, WorkerInterface
from splitcast.ipc.publication import Publication, PublicationEncoder
from splitcast.ipc.shared_publication import PublicationWriter
from splitcast.ipc.shared_record import SharedRecord
from splitcast.schema.forecast import Forecast
from splitcast.site import server_main, worker_main
from splitcast.system.clocks import read_monotonic
from splitcast.system.priority import WorkerPriority, lower_own_priority
from tests.support.api import build_forecast, build_status

STEP_PERIOD_S = 0.5
BLOCK_SIZE = 128
CHANGED_BLOCK_COUNT = 3  # per step, for 150 neighbors' embeddings a minute
POST_COUNT = 100  # that a minute's readings come in
ARRAY_NAMES = ("values", "typical", "lower", "upper", "speed", "congestion")


def list_neighbor_ids(neighbor_count: int) -> list[str]:
    return [f"s{index:03}" for index in range(neighbor_count)]


class SyntheticWorker(WorkerInterface):
    is_reconfigured = True

    def request_reconfiguration(self) -> None:
        self.is_reconfigured = True


def build_site_forecast(site_id: str, detector_ids: tuple[str, ...], generator) -> Forecast:
    rows = generator.permutation(len(detector_ids))
    return build_forecast(
        site_id=site_id,
        mode="joint",
        missing_neighbors=(),
        origin=int(time.time()) // 60 * 60,
        detector_ids=detector_ids,
        detector_flags={"stale": list(detector_ids[::3])},
        block_rows=tuple(np.array_split(rows, -(-len(rows) // BLOCK_SIZE))),
        **{name: np.zeros((len(rows), 3), np.float32) for name in ARRAY_NAMES},
    )


def run_worker(arguments: WorkerArguments, directory: str) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    lower_own_priority(WorkerPriority())
    channel = worker_main._open_channel(arguments.channel_descriptor)
    channel.add_target(worker := SyntheticWorker())
    neighbor_ids, generator = list_neighbor_ids(int(sys.argv[2])), np.random.default_rng(0)
    forecast = None
    writer, encoder = (
        PublicationWriter(SharedRecord(arguments.publication_descriptor)),
        PublicationEncoder(),
    )
    status, has_new_origin = msgpack.encode(build_status()), True
    for step in range(100, 10**9):
        if worker.is_reconfigured:
            worker.is_reconfigured = False
            configuration = channel.call_method(ServerInterface.get_configuration)
            detector_ids = configuration.manifest.sites[configuration.site_id].detectors
            if forecast is None or forecast.detector_ids != detector_ids:
                forecast = build_site_forecast(configuration.site_id, detector_ids, generator)
                rows, block_rows = np.arange(len(detector_ids)), forecast.block_rows
                has_new_origin = True
        changes = {"step": step, "neighbor_steps": dict.fromkeys(neighbor_ids, step - 1)}
        if has_new_origin or len(block_rows) > CHANGED_BLOCK_COUNT:
            blocks = generator.choice(len(block_rows), CHANGED_BLOCK_COUNT)
            posted_rows = np.array_split(np.arange(len(rows)), POST_COUNT)[step % POST_COUNT]
            changed_rows = np.concatenate([posted_rows, *(block_rows[i] for i in blocks)])
            changed_rows = rows if has_new_origin else changed_rows
            for name in ARRAY_NAMES:
                changes[name] = getattr(forecast, name).copy()
                changes[name][changed_rows] = generator.uniform(0, 60, (len(changed_rows), 3))
        forecast = replace(forecast, origin=forecast.origin + 60 * has_new_origin, **changes)
        contents = encoder.encode_contents(replace(forecast, mode="local_only"), forecast)
        tags = {"step": step, "neighbor_steps": forecast.neighbor_steps}
        writer.advance_publication(
            Publication(*contents, status, **tags, publication_time=read_monotonic())
        )
        if has_new_origin:
            print(os.getpid(), forecast.origin, time.monotonic(), flush=True)
        if step == 100:
            channel.send_notification(ServerInterface.report_start)
        is_signaled = signal.sigtimedwait([signal.SIGUSR1], STEP_PERIOD_S) is not None
        has_new_origin = is_signaled or step % 120 == 99


if __name__ == "__main__":
    server_main.run_worker_process = run_worker
    server_main.run_site_process(Path(sys.argv[1]), None, *map(int, sys.argv[3:]))

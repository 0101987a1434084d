"""Records what a site's disk holds over time, and whole forecast responses."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import ClassVar

import msgspec

from splitcast.engine.checkpoint import PackedArray, pack_arrays
from splitcast.errors import SplitcastError
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from verification.client import SiteClient
from verification.clock import get_time
from verification.record import append_events
from verification.region import Site
from verification.threads import run_threads

SAMPLE_PERIOD_S = 0.4
DAY_S = 86_400
# Of each quantity and block. They change in every step, and no forecast uses them.
TRAINING_ARRAYS = ("weights", "counters")
# Probe readings of this age are stored, but lie before the model's window.
PROBE_AGE_S = 60 * DAY_S


class DiskSample(msgspec.Struct, frozen=True):
    """What one process's stores held at a time. The arrays are given only when they change."""

    file_prefix: ClassVar[str] = "disk"
    site_id: str
    replica_number: int
    time: float
    step: int
    model_state: dict[str, PackedArray] | None
    blocks: list[tuple[tuple[str, ...], dict[str, PackedArray]]]  # detectors; times and quantities
    replaces_readings: bool


class Response(msgspec.Struct, frozen=True):
    file_prefix: ClassVar[str] = "responses"
    site_id: str
    sent_at: float
    received_at: float
    body: dict


class DiskSampler:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._configuration = load_site_configuration(Path(site.directory))
        self._serving_state: dict[str, PackedArray] = {}
        self._version = 0

    def read_sample(self) -> DiskSample | None:
        """Open the stores for each sample, as the commands do, since a site may replace them."""
        directory = self._configuration.state_directory
        parameters = self._configuration.manifest.parameters
        window_s = (parameters.history_days + 1) * DAY_S
        if len(list(directory.glob("*/data.mdb"))) < 2:  # opening a store would create it
            return None
        with closing(CheckpointStore(directory)) as checkpoints:
            if (checkpoint := checkpoints.load().checkpoint) is None:
                return None
        with closing(ReadingStore(directory, parameters.interval_s)) as store:
            sampled_at, version = get_time(), store.get_version()
            changed_after = self._version if version >= self._version else 0
            start = max((store.get_latest_timestamp() or 0) - window_s, 0)
            blocks = [
                (block.detector_ids, pack_arrays({"time": block.timestamps, **block.values}))
                for block in store.read_blocks(start, changed_after)
            ]
        state = checkpoint.model_state
        serving_state = {x: state[x] for x in state if x.split(".")[-1] not in TRAINING_ARRAYS}
        model_state = None if serving_state == self._serving_state else state
        self._serving_state, self._version = serving_state, version
        identity = self._site.site_id, self._site.replica_number
        return DiskSample(
            *identity, sampled_at, checkpoint.step, model_state, blocks, not changed_after
        )


@contextmanager
def record_values(
    sampled: list[Site],
    requested: list[Site],
    record_directory: Path,
    name: str = "0",
    hold_disk: Callable[[Site], AbstractContextManager[bool]] = lambda _: nullcontext(True),
) -> Iterator[None]:
    """Sample the disks of the local replicas in sampled, and request forecasts from requested.

    Each sample is read within hold_disk, unless that yields False.
    """
    stopped = threading.Event()

    def sample_disks() -> None:
        samplers = [(site, DiskSampler(site)) for site in sampled]
        while not stopped.wait(SAMPLE_PERIOD_S):
            for site, sampler in samplers:
                with hold_disk(site) as is_available, suppress(SplitcastError):
                    if is_available and (sample := sampler.read_sample()):
                        # A file per start, because a kill can leave an incomplete line.
                        append_events(record_directory, [sample], f"{site.name}-{start_time}")

    def request_forecasts(site: Site) -> None:
        with SiteClient(site) as client:
            while not stopped.wait(random.uniform(0.5, 1.5)):
                subset = ",".join(random.sample(site.detectors, min(3, len(site.detectors))))
                query = random.choice(
                    ("", "?include=typical,interval", f"?detectors={subset}&horizons=15,60")
                )
                sent_at = get_time()
                status, body = client.send_request(f"/v1/forecast{query}")
                if status == 200:
                    response = Response(site.site_id, sent_at, get_time(), body)
                    append_events(record_directory, [response], name)

    start_time = int(time.time())
    threads = [threading.Thread(target=sample_disks, daemon=True)]
    threads += [threading.Thread(target=request_forecasts, args=(site,)) for site in requested]
    with run_threads(threads, stopped):
        yield

"""What a trainer sends per step: the losing designs and those in use (journal/replication.md).

Runs one 50-detector site's engine alone, and a follower of each design on its checkpoints.
"""

import time
import zlib
from collections import defaultdict
from contextlib import contextmanager

import numpy as np

from splitcast.engine.checkpoint import SavedState, unpack_arrays
from splitcast.engine.engine import Engine, EngineOptions
from splitcast.history.history import History
from splitcast.protocol.clock import Instant
from splitcast.region.manifest import RegionParameters
from splitcast.region.topology import build_manifest
from splitcast.simulation.topology import generate_topology
from splitcast.simulation.traffic import generate_site_readings
from splitcast.site.replica.commands import encode_checkpoint
from splitcast.site.replica.forecasts import (
    PublishedStep,
    encode_publication,
    encode_saved_publication,
)

START_WALL = 1_799_913_600 + 8 * 3600
SITE_ID = "s004"
STEP_COUNT = 240
cpu_s, byte_counts = defaultdict(float), defaultdict(int)


@contextmanager
def measure_cpu(name):
    start = time.thread_time()
    yield
    cpu_s[name] += time.thread_time() - start


def encode_delta(part: bytes, previous: bytes) -> bytes:
    """XOR with the last version, group the bytes of each float by position, and deflate."""
    difference = np.frombuffer(part, np.uint8) ^ np.frombuffer(previous, np.uint8)
    return zlib.compress(difference.reshape(-1, 4).T.tobytes(), 1)


def decode_delta(delta: bytes, previous: bytes) -> bytes:
    difference = np.frombuffer(zlib.decompress(delta), np.uint8).reshape(4, -1).T.ravel()
    return (difference ^ np.frombuffer(previous, np.uint8)).tobytes()


def compare_checkpoints(parts, previous_parts):
    byte_counts["whole checkpoint"] += sum(map(len, parts))
    with measure_cpu("changed arrays"):
        changed = [pair for pair in zip(parts, previous_parts, strict=True) if pair[0] != pair[1]]
    byte_counts["changed arrays"] += sum(len(part) for part, _ in changed)
    for part, previous in changed:
        if len(part) != len(previous) or len(part) % 4:
            byte_counts["XOR and deflate"] += len(part)
            continue
        with measure_cpu("XOR and deflate"):
            delta = encode_delta(part, previous)
        with measure_cpu("XOR and deflate, follower"):
            assert decode_delta(delta, previous) == part
        byte_counts["XOR and deflate"] += len(delta)


def compare_followers(trainer, follower, now):
    forecast = trainer.publisher.get_forecast(*now)
    with measure_cpu("forecasts"):
        fallback = trainer.publisher.get_fallback_forecast()
        saved = encode_saved_publication(fallback, trainer.checkpoint)
        messages = saved, encode_publication(fallback, forecast, None)
    byte_counts["forecasts"] += sum(map(len, messages))
    with measure_cpu("forecasts, follower"):
        values = PublishedStep(messages[1]).forecast.values
    with measure_cpu("weights, follower"):
        follower.model.load_state(unpack_arrays(trainer.checkpoint.model_state))
        publication = follower.publisher.prepare_publication(
            forecast.step, follower.model.create_forecaster(), [None] * len(trainer.neighbors), now
        )
        follower.publisher.publish(publication)
    np.testing.assert_allclose(publication.forecast.values, values, rtol=0.05, atol=0.5)


def main():
    parameters = RegionParameters(region_id="test", seed=0, created_at=START_WALL - 100)
    manifest = build_manifest(generate_topology(9, 0), parameters)
    history = History(parameters, manifest.sites[SITE_ID].detectors)
    start = START_WALL - 28 * 86_400
    history.add_readings(generate_site_readings(manifest, SITE_ID, start, START_WALL))
    now = Instant(1000.0, START_WALL)
    trainer, follower = (
        Engine(manifest, SITE_ID, history, EngineOptions(), SavedState(), 1, now) for _ in range(2)
    )
    previous_parts, step_count = encode_checkpoint(trainer.checkpoint), 0
    while step_count < STEP_COUNT:
        duration_s = max(trainer.get_next_step_time() - now.monotonic, 0)
        now = Instant(now.monotonic + duration_s, now.wall + duration_s)
        with measure_cpu("the step itself"):
            if pending := trainer.run_step(now):
                trainer.confirm_step()
            trainer.take_frames(now)
            trainer.publish_step()
        if pending:
            parts = encode_checkpoint(pending.checkpoint)
            compare_checkpoints(parts, previous_parts)
            compare_followers(trainer, follower, now)
            previous_parts, step_count = parts, step_count + 1
    for name in sorted(cpu_s.keys() | byte_counts.keys()):
        print(
            f"{name}: {1e3 * cpu_s[name] / STEP_COUNT:.3f} ms, "
            f"{byte_counts[name] / STEP_COUNT / 1e3:.1f} KB per step"
        )


if __name__ == "__main__":
    main()

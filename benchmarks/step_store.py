"""Measure the step store alone, with the arrays and the schedule of a mature large site.

python -m benchmarks.step_store --blocks 175 --neighbors 150

The arrays have a site's sizes and random values, and the steps run without a pause.
"""

import tempfile
import time
from contextlib import closing
from pathlib import Path

import click
import numpy as np
import psutil

from splitcast.engine.checkpoint import AuditRecord, Checkpoint, PendingStep, pack_arrays
from splitcast.model.block_model import LARGE_SITE_CORRELATION_PERIOD
from splitcast.model.block_schedule import BlockSchedule
from splitcast.model.optimizer import STRIDE
from splitcast.protocol.batch_schedule import LIVE_CYCLE_COUNT, SET_LENGTH, SPEED_SET_PERIOD
from splitcast.protocol.messages import MessageKind, PeerRecord
from splitcast.schema.array_updates import add_change, freeze_array
from splitcast.storage.steps.checkpoints import CheckpointStore

SHARED_SIZE, TERM_SIZE, SUM_BYTES = 26_400, 14_200, 130_000  # for blocks of 115 detectors
AVERAGE_INTERVAL, SWITCHED_BLOCK_COUNT = 512, 16


def generate_states(block_count):
    generator, schedule = np.random.default_rng(0), BlockSchedule(block_count, LIVE_CYCLE_COUNT)
    noise, arrays = generator.standard_normal(SHARED_SIZE, np.float32), {}

    def replace_sums(prefix):
        arrays[f"{prefix}correlation_sums"] = np.frombuffer(generator.bytes(SUM_BYTES), np.float16)

    def update_array(name, start, stride):
        change = noise[: len(arrays[name])][start::stride] * 1e-4
        arrays[name] = add_change(arrays[name], change, start, stride)

    names = [f"block.{generator.bytes(8).hex()}." for _ in range(block_count)]
    for quantity in ("", "speed."):
        for prefix, size in [(quantity, SHARED_SIZE), *((quantity + x, TERM_SIZE) for x in names)]:
            for name in ("weights", "serving_weights"):
                arrays[prefix + name] = freeze_array(noise[:size])
            arrays[f"{prefix}blend"] = freeze_array(noise[:29])
            replace_sums(prefix)
    counts, step = {"": 0, "speed.": 0}, 0
    while step := step + 1:
        quantity = "speed." if step // SET_LENGTH % SPEED_SET_PERIOD == 1 else ""
        counts[quantity] += 1
        for name in ("", *(names[turn.block_index] for turn in schedule.get_turns(step))):
            update_array(f"{quantity}{name}weights", step % STRIDE, STRIDE)
        average_count, offset = divmod(counts[quantity], AVERAGE_INTERVAL)
        for index in range(block_count)[offset * SWITCHED_BLOCK_COUNT :][:SWITCHED_BLOCK_COUNT]:
            update_array(f"{quantity}{names[index]}serving_weights", 0, 1)
            if (average_count + index) % LARGE_SITE_CORRELATION_PERIOD == 0:
                replace_sums(quantity + names[index])
        yield step, arrays


def build_step(step, state, neighbor_ids, generator):
    counts = {key: step + index for index, key in enumerate(neighbor_ids)}
    times = dict(zip(neighbor_ids, generator.random(len(neighbor_ids)).tolist(), strict=True))
    checkpoint = Checkpoint(
        step=step,
        update_count=step,
        model_id=1,
        model_state=state,
        region_time=step / 2,
        wall_time=step / 2,
        last_gradient_steps=counts,
        gradient_counts=counts,
        sent_counts={key: [count] * len(MessageKind) for key, count in counts.items()},
        neighbor_times=times,
        peer_records={key: PeerRecord(0, 1 << 62, step, step // 2) for key in neighbor_ids},
    )
    sent = [(key, MessageKind.RENEWAL, step) for key in neighbor_ids]
    return PendingStep(checkpoint, AuditRecord(step, step, 1, step / 2, [], sent))


@click.command(context_settings={"show_default": True})
@click.option("--blocks", "block_count", default=175)
@click.option("--neighbors", "neighbor_count", default=150)
@click.option("--steps", "step_count", default=7200)
def main(block_count, neighbor_count, step_count):
    neighbor_ids, process = [f"s{index:03}" for index in range(neighbor_count)], psutil.Process()
    state, save_times, load_times, generator = {}, [], [], np.random.default_rng(0)
    with tempfile.TemporaryDirectory() as path, closing(CheckpointStore(Path(path))) as store:
        for step, arrays in generate_states(block_count):
            state = pack_arrays(arrays, state)
            pending = build_step(step, state, neighbor_ids, generator)
            start = time.process_time(), time.monotonic()
            store.save([pending])
            save_times.append((time.process_time() - start[0], time.monotonic() - start[1]))
            if step == 1:
                initial_bytes = process.io_counters().write_bytes
            if step % 450 == 0:
                start = time.process_time()
                assert store.load().checkpoint == pending.checkpoint
                load_times.append(time.process_time() - start)
            if step > step_count:
                break
        written_bytes = process.io_counters().write_bytes - initial_bytes
    cpu_s, wall_s = np.array(save_times[1:]).T
    click.echo(
        f"{written_bytes / step_count * 172_800 / 1e9:.2f} GB a day; "
        f"a save takes {1000 * cpu_s.mean():.2f} ms of CPU time, and at most {wall_s.max():.2f} s; "
        f"a load takes at most {max(load_times):.2f} s of CPU time"
    )


if __name__ == "__main__":
    main()

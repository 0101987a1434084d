"""Seeded fuzzing of the frame decoder and the engine. SPLITCAST_FUZZ_SEEDS lengthens the run."""

import os
import random

import numpy as np
import pytest

from splitcast.engine.checkpoint import Provenance, SavedState
from splitcast.engine.report import build_status
from splitcast.protocol.codec import FrameDecoder, FrameEncoder
from splitcast.protocol.messages import Hello, ProtocolError
from tests.support.engine import FIRST, INCARNATION, SECOND, START_WALL, EngineDriver
from tests.support.frames import GRADIENT, LIVE, TRAINING, create_message

SEED_COUNT = int(os.environ.get("SPLITCAST_FUZZ_SEEDS", "4"))
STEP_COUNT = 50
INPUTS_PER_STEP = 40


def mutate_frame(data, generator):
    data = bytearray(data)
    for _ in range(generator.choice((0, 1, 1, 3))):
        # The long header has 64-bit fields from byte 2 on, and each message begins with its own.
        offset = generator.choice((*range(2, 50, 8), generator.randrange(2, len(data) - 8)))
        value = int.from_bytes(data[offset : offset + 8], "little")
        change = generator.getrandbits(generator.randint(1, 64))
        value = generator.choice((0, -1, 2**63, 2**63 - 1, change, value + change, value - change))
        data[offset : offset + 8] = (value % 2**64).to_bytes(8, "little")
    for _ in range(generator.choice((0, 0, 1, 30))):
        data[generator.randrange(len(data))] = generator.randrange(256)
    match generator.randrange(20):
        case 0:
            data[1] = generator.randrange(256)
        case 1:
            del data[generator.randrange(len(data)) :]
        case 2:
            return generator.randbytes(generator.randrange(5000))
    return bytes(data)


def deliver_mutated_frame(driver, generator):
    neighbor_id = generator.choice((FIRST, SECOND))
    if generator.random() < 0.2:
        driver.exchange.open_edge(neighbor_id)
    value = 10 ** generator.uniform(-30, 9)
    messages = [
        create_message(kind, driver.step, START_WALL, INCARNATION, value)
        for kind in (LIVE, GRADIENT, TRAINING)
    ]
    frame = driver.create_frame(*messages, terms=driver.get_terms(neighbor_id))
    data = mutate_frame(FrameEncoder(0.5).encode_frame(frame), generator)
    try:
        frames = FrameDecoder(0.5, Hello(0, 7, generator.choice((7, 7, 7, 8)))).decode_frames(data)
    except ProtocolError:
        return
    for frame in frames:
        driver.exchange.receive_frame(neighbor_id, frame, driver.now)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_mutated_frames_never_stop_training_or_serving(seed):
    generator = random.Random(seed)
    saved_state = SavedState(Provenance.LOST if seed % 4 >= 2 else Provenance.NEW)
    driver = EngineDriver(saved_state, replay=seed % 2 == 1)
    for _ in range(STEP_COUNT):
        for _ in range(INPUTS_PER_STEP):
            deliver_mutated_frame(driver, generator)
        previous_step = driver.step
        driver.run_steps()
        if previous_step:
            assert build_status(driver.engine, driver.now).step > previous_step
            values = driver.get_forecast().values
            assert 0 <= values.min() <= values.max() < 1000
        for item in driver.engine.neighbors.values():
            assert len(item.training_messages) <= 8 and len(item.shared_messages) <= 40
    assert driver.engine.checkpoint.update_count >= STEP_COUNT - 5
    assert all(np.isfinite(array).all() for array in driver.engine.model.get_state().values())

"""A site with a lower `uses_per_batch` makes fewer updates, and its neighbors lose nothing."""

from collections import defaultdict

import pytest
from msgspec.structs import replace

from splitcast.model.block_schedule import BlockSchedule
from splitcast.model.config import ModelConfig
from splitcast.protocol.batch_schedule import (
    CYCLE_LENGTH,
    LIVE_CYCLE_COUNT,
    SET_LENGTH,
    get_batch_number,
)
from splitcast.protocol.messages import EdgeRates
from tests.support.engine import FIRST, INCARNATION, START_WALL, EngineDriver
from tests.support.frames import GRADIENT, TRAINING, create_message


def run_set(use_count, rates=None, answered_cycles=range(LIVE_CYCLE_COUNT)):
    """Play a neighbor that answers every embedding. Return what happened in one whole set."""
    driver = EngineDriver(model=ModelConfig(uses_per_batch=use_count)).start_serving()
    terms = driver.get_terms(FIRST)
    terms = replace(terms, rates=rates) if rates else terms
    first_step = driver.step - driver.step % SET_LENGTH + 3 * SET_LENGTH
    answers, events = defaultdict(list), defaultdict(list)
    while (step := driver.step + 1) < first_step + SET_LENGTH:
        embedding = create_message(TRAINING, step - 2, START_WALL)
        driver.deliver_frame(FIRST, embedding, *answers.pop(step - 1, []), terms=terms)
        previous, frames = driver.engine.checkpoint, driver.run_steps()
        if step == first_step:
            events.clear()
        for item in frames[FIRST].messages if FIRST in frames else ():
            events[item.kind].append(item.step)
            if item.kind is TRAINING:
                batch_step = item.step + item.lead
                gradient = create_message(GRADIENT, batch_step, 0, INCARNATION, lead=item.lead)
                if batch_step % SET_LENGTH // CYCLE_LENGTH in answered_cycles:
                    answers[batch_step].append(gradient)
        saved = driver.engine.checkpoint
        assert driver.get_forecast().step == saved.step == step
        assert saved.shed_count == saved.idle_count
        events["updates"] += [step] * (saved.update_count - previous.update_count)
        if saved.last_gradient_steps != previous.last_gradient_steps:
            events["applied"].append(saved.last_gradient_steps[FIRST])
    events["batches"] = {get_batch_number(driver.engine.parameters, x) for x in events["applied"]}
    return events


@pytest.mark.parametrize("use_count", [1, 4])
def test_site_sends_every_embedding_and_exchanges_a_gradient_for_every_batch(use_count):
    events = run_set(use_count)
    assert len(events["updates"]) == CYCLE_LENGTH * use_count
    assert len(events[TRAINING]) == SET_LENGTH
    assert {step % CYCLE_LENGTH for step in events[GRADIENT]} == set(range(CYCLE_LENGTH))
    assert len(events["batches"]) == CYCLE_LENGTH


def test_only_gradient_of_a_shared_batch_is_applied_in_an_idle_step():
    rates = EdgeRates(frame_interval=1, batch_interval=LIVE_CYCLE_COUNT)
    full, reduced = run_set(LIVE_CYCLE_COUNT, rates), run_set(1, rates)
    assert len(full["applied"]) == CYCLE_LENGTH
    assert reduced["applied"] == full["applied"]
    assert len(reduced["updates"]) <= 2 * CYCLE_LENGTH


def test_gradients_of_a_neighbor_that_trains_only_in_idle_cycles_are_applied():
    events = run_set(1, answered_cycles=[2])
    assert len(events["batches"]) == CYCLE_LENGTH
    assert len(events["updates"]) == 2 * CYCLE_LENGTH


@pytest.mark.parametrize(("block_count", "use_count"), [(1, 1), (2, 2), (3, 4), (5, 8), (300, 8)])
def test_each_block_still_trains_on_each_batch(block_count, use_count):
    schedule = BlockSchedule(block_count, LIVE_CYCLE_COUNT, use_limit=1)
    turns = [(step, turn) for step in range(SET_LENGTH) for turn in schedule.get_turns(step)]
    assert schedule.use_count == use_count
    assert min(step for step, _ in turns) == schedule.idle_length
    first_uses = [(x.block_index, step % CYCLE_LENGTH) for step, x in turns if x.is_first_use]
    assert len(first_uses) == len(set(first_uses)) == block_count * CYCLE_LENGTH


def test_other_use_counts_are_rejected():
    with pytest.raises(ValueError, match="uses_per_batch is 3; expected 1, 2, 4 or 8"):
        ModelConfig(uses_per_batch=3)

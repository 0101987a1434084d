"""A site withholds its past whenever a neighbor shows that an earlier process has sent it."""

import pytest
from msgspec.structs import replace

from splitcast.engine.checkpoint import Provenance, SavedState
from splitcast.model.config import ModelConfig
from splitcast.model.split_network import arrange_slots
from splitcast.protocol.messages import Hello, MessageKind, PeerRecord
from splitcast.protocol.quantization import dequantize_message
from tests.engine.test_sent_pools import count_next_live_slots, count_past_slots, start_site
from tests.support.engine import FIRST, INCARNATION, SECOND, START_WALL, EngineDriver


def receive_hello(driver, neighbor_id, saved_step, wall=START_WALL - 50):
    record = PeerRecord(0, INCARNATION + 1, saved_step, wall)
    hello = Hello(driver.exchange.get_edge_digest(), 7, receiver_record=record)
    driver.exchange.accept_hello(neighbor_id, hello)
    driver.exchange.open_edge(neighbor_id)


def count_sent_slots(driver, neighbor_id):
    """Return the nonzero slots in the next frames. The batches of the first ones are cached."""
    messages = [item for _ in range(10) for item in driver.run_steps()[neighbor_id].messages]
    embeddings = [dequantize_message(x) for x in messages if x.kind != MessageKind.GRADIENT]
    assert len(embeddings) > 10
    return sum(arrange_slots(item[None], True, 0).any(axis=2).sum() for item in embeddings)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_replaced_site_withholds_its_past_from_the_first_frame(is_restarted):
    driver = start_site(SavedState(), is_answered=False)
    assert count_sent_slots(driver, FIRST) > 0
    if is_restarted:  # no frame has left, since the neighbor has not approved the new key
        checkpoint = replace(driver.engine.checkpoint, sent_counts={})
        driver = start_site(SavedState(Provenance.SAVED, checkpoint), is_answered=False)
    receive_hello(driver, FIRST, saved_step=100)
    assert count_sent_slots(driver, FIRST) == 0
    restarted = start_site(SavedState(Provenance.SAVED, driver.engine.checkpoint))
    for site in (driver, restarted):
        assert count_past_slots(site) == 0
        assert count_next_live_slots(site) > 0


def start_after_rollback():
    """Return a site without an answer, and a step of which its disk has no record."""
    checkpoint = start_site(SavedState()).engine.checkpoint
    return start_site(SavedState(Provenance.SAVED, checkpoint), False), checkpoint.step + 1


@pytest.mark.parametrize("is_restarted", [False, True])
def test_late_neighbor_reveals_a_silent_rollback(is_restarted):
    driver, lost_step = start_after_rollback()
    if is_restarted:
        driver.run_steps(5)
        driver = start_site(SavedState(Provenance.SAVED, driver.engine.checkpoint), False)
    receive_hello(driver, SECOND, lost_step)
    assert count_sent_slots(driver, SECOND) == 0


def test_late_neighbor_with_a_saved_step_withholds_nothing():
    driver, lost_step = start_after_rollback()
    receive_hello(driver, SECOND, lost_step - 1)
    assert count_sent_slots(driver, SECOND) > 0


def test_late_neighbor_leaves_the_pools_of_a_backup():
    original = start_site(SavedState())
    expected_count = count_past_slots(original)
    original.run_steps()
    driver = start_site(SavedState(Provenance.RESTORED, original.engine.checkpoint))
    receive_hello(driver, SECOND, original.step + 1)
    driver.run_steps()
    assert count_past_slots(driver) == expected_count > 0


def test_site_remembers_the_last_step_of_a_removed_neighbor():
    driver = start_site(SavedState())
    driver.deliver_live_embedding(FIRST, driver.step)
    manifest, record = driver.manifest, driver.engine.neighbors[FIRST].record
    entry = replace(manifest.sites["s000"], neighbors=(SECOND,))
    reduced = replace(manifest, sites=manifest.sites | {"s000": entry})
    driver.engine.reconfigure(reduced, driver.history, driver.engine.options, driver.now)
    driver.run_steps()
    assert driver.engine.checkpoint.peer_records[FIRST] == record != PeerRecord()
    driver.engine.reconfigure(manifest, driver.history, driver.engine.options, driver.now)
    assert driver.exchange.create_hello(FIRST, driver.now)[0].receiver_record == record


@pytest.mark.parametrize("step_count", [1, 20])
def test_lost_site_of_a_replay_withholds_up_to_the_origin_of_its_neighbor(step_count):
    driver = EngineDriver(SavedState(Provenance.LOST), True, model=ModelConfig(low_count=0))
    origin = START_WALL - 60  # later than the site's own newest reading
    receive_hello(driver, FIRST, saved_step=100)
    driver.deliver_frame(FIRST)
    driver.run_steps(step_count)
    assert driver.engine.recovery.has_saved_step == (step_count > 1)
    driver.deliver_live_embedding(FIRST, driver.engine.clock.get_step(driver.now.monotonic), origin)
    driver.run_steps(8)
    ledger = driver.engine.model._network.ledger
    assert ledger.is_withheld(origin) and not ledger.is_withheld(origin + 60)

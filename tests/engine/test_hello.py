import pytest
from msgspec.structs import replace

from splitcast.engine.checkpoint import Provenance, SavedState
from splitcast.protocol.messages import EpochError, PeerRecord
from tests.support.engine import FIRST, INCARNATION, SECOND, START_WALL, EngineDriver


def deliver_hello(driver, neighbor_id=FIRST, **fields):
    hello, _ = driver.exchange.create_hello(neighbor_id, driver.now)
    driver.exchange.accept_hello(neighbor_id, replace(hello, **fields))


def restart_engine(driver):
    return EngineDriver(SavedState(Provenance.SAVED, driver.engine.checkpoint))


def test_older_epoch_is_refused_across_a_restart():
    driver = EngineDriver().start_serving()
    deliver_hello(driver, epoch=5)
    driver.run_steps()
    driver = restart_engine(driver)
    with pytest.raises(EpochError, match="neighbor is in epoch 4, but has been in epoch 5"):
        deliver_hello(driver, epoch=4)
    deliver_hello(driver, SECOND, epoch=4)
    for epoch in (5, 6, 0, 1):  # a site that gives up its replicas counts from the start
        deliver_hello(driver, epoch=epoch)


def test_replaced_trainer_learns_the_newer_epoch():
    driver = EngineDriver(epoch=3)
    with pytest.raises(EpochError, match="this site is in epoch 3"):
        deliver_hello(driver, receiver_record=PeerRecord(epoch=7))
    assert driver.engine.recovery.remembered_record.epoch == 7


def test_hello_returns_the_newest_received_step_across_a_restart():
    driver = EngineDriver().start_serving()
    step = driver.step
    driver.deliver_live_embedding(FIRST, step, wall=START_WALL + 3.5)
    driver.run_steps()
    record = restart_engine(driver).exchange.create_hello(FIRST, driver.now)[0].receiver_record
    assert record == PeerRecord(0, 7, step, START_WALL + 3)


@pytest.mark.parametrize(
    ("incarnation", "step_count", "is_lost"),
    [(1, 20, True), (1, 0, False), (INCARNATION, 20, False)],
)
def test_later_step_of_another_incarnation_reveals_a_lost_span(incarnation, step_count, is_lost):
    driver = restart_engine(EngineDriver().start_serving())
    saved = driver.engine.checkpoint
    driver.start_serving().replace_model()
    record = PeerRecord(0, incarnation, saved.step + step_count, START_WALL + 60)
    deliver_hello(driver, receiver_record=record)
    deliver_hello(driver, SECOND, receiver_record=replace(record, saved_step=record.saved_step - 1))
    expected = (int(saved.wall_time), START_WALL + 60, step_count) if is_lost else None
    assert driver.engine.recovery.lost_span == expected

"""A site whose saved state may lack sent pools forms no new ones for earlier times."""

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.engine.checkpoint import Provenance, SavedState
from splitcast.engine.engine import Engine
from splitcast.engine.report import build_status
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.model.config import ModelConfig
from splitcast.model.split_network import arrange_slots
from splitcast.protocol.messages import PeerRecord
from splitcast.schema.instant import Instant
from splitcast.worker.monitors.site_monitor import list_withholding_problems
from tests.support.engine import FIRST, INCARNATION, START_WALL, EngineDriver


def start_site(saved_state, is_answered=True, group_size=3):
    """Return a driver that has saved its first step."""
    driver = EngineDriver(model=ModelConfig(low_count=0, group_size=group_size))
    driver.add_readings(START_WALL - 2 * 86400, START_WALL - 86400)
    arguments = driver.history, driver.engine.options, saved_state, INCARNATION, driver.now
    driver.engine = Engine(driver.manifest, "s000", *arguments)
    driver.exchange = driver.engine.exchange
    if is_answered:
        driver.deliver_frame(FIRST)
    while not driver.engine.recovery.has_saved_step:
        driver.run_steps()
    return driver


def count_past_slots(driver):
    batches = (driver.engine.model.encode_batch(driver.history, x, START_WALL) for x in range(8))
    return sum(arrange_slots(x.embeddings, np.True_, 0).any(axis=2).sum() for x in batches)


def count_next_live_slots(driver):
    origin = START_WALL + driver.manifest.parameters.interval_s
    driver.add_readings(START_WALL - 600, origin)
    encoding = driver.engine.model.create_forecaster().encode_live(driver.history, origin)
    return arrange_slots(encoding.embeddings, np.True_, 0).any(axis=2).sum()


def create_state_without_pools(cause):
    checkpoint = start_site(SavedState()).engine.checkpoint
    arrays = checkpoint.model_state
    weights = {name: array for name, array in arrays.items() if not name.startswith("pools")}
    backup = replace(checkpoint, model_state=weights | {"pools": arrays["pools"]})
    return {
        "lost": SavedState(Provenance.LOST),
        "lost and forced": SavedState(Provenance.SAVED),
        "restored": SavedState(Provenance.RESTORED, backup),
        "restored and forced": SavedState(
            Provenance.SAVED, replace(backup, has_uncounted_removal=True)
        ),
        "upgraded": SavedState(Provenance.SAVED, replace(checkpoint, model_state=weights)),
    }[cause]


@pytest.mark.parametrize("group_size", [3, 4])
@pytest.mark.parametrize(
    "cause", ["lost", "lost and forced", "restored", "restored and forced", "upgraded"]
)
def test_site_withholds_the_past_whose_pools_it_does_not_know(cause, group_size):
    driver = start_site(create_state_without_pools(cause), "forced" not in cause, group_size)
    restarted = start_site(SavedState(Provenance.SAVED, driver.engine.checkpoint))
    for site in (driver, restarted):
        assert count_past_slots(site) == 0
        assert count_next_live_slots(site) > 0


@pytest.mark.parametrize("provenance", [Provenance.SAVED, Provenance.RESTORED])
def test_saved_or_restored_site_sends_the_past_whose_pools_it_has_recorded(provenance):
    driver = start_site(SavedState())
    expected_count = count_past_slots(driver)
    driver.run_steps()
    assert expected_count > 0
    restarted = start_site(SavedState(provenance, driver.engine.checkpoint))
    assert count_past_slots(restarted) == expected_count


@pytest.mark.parametrize("clock_lag_s", [7200, 3 * 86400])
@pytest.mark.parametrize("cause", ["lost", "upgraded"])
def test_clock_that_is_behind_at_the_start_does_not_shorten_the_withheld_past(cause, clock_lag_s):
    last_sent_time, saved_state = START_WALL + clock_lag_s, create_state_without_pools(cause)
    if checkpoint := saved_state.checkpoint:
        saved_state = SavedState(Provenance.SAVED, replace(checkpoint, wall_time=last_sent_time))
    driver = EngineDriver(saved_state=saved_state)
    if not checkpoint:
        record = PeerRecord(0, INCARNATION + 1, 1, last_sent_time)
        driver.engine.recovery.compare_record(record, INCARNATION)
    driver.deliver_frame(FIRST)
    while not driver.engine.recovery.has_saved_step:
        driver.run_steps()
    ledger, next_origin = driver.engine.model._network.ledger, last_sent_time + 900
    assert ledger.is_withheld(last_sent_time)
    assert not ledger.is_withheld(next_origin)


@pytest.mark.parametrize("clock_lag_s", [7200, 3 * 86400, 365 * 86400])
def test_clock_that_goes_back_gives_no_withheld_time_a_live_pool(clock_lag_s):
    saved_state = create_state_without_pools("upgraded")
    checkpoint = saved_state.checkpoint
    times = {
        "wall_time": START_WALL + clock_lag_s,
        "region_time": checkpoint.region_time + 1.001 * clock_lag_s,
    }
    driver = start_site(SavedState(Provenance.SAVED, replace(checkpoint, **times)), False)
    restarted = start_site(SavedState(Provenance.SAVED, driver.engine.checkpoint), False)
    assert count_next_live_slots(driver) == count_next_live_slots(restarted) == 0


EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="PV4: the neighbor may be the one that is behind"
)


@pytest.mark.parametrize(
    "wrong_time", [pytest.param("clock", marks=EXPECTED_FAILURE), "checkpoint", "record"]
)
def test_time_that_is_a_year_ahead_at_a_loss_withholds_only_the_past(wrong_time):
    saved_state, lead_s = create_state_without_pools("restored"), 365 * 86400
    if wrong_time == "checkpoint":
        checkpoint = replace(saved_state.checkpoint, wall_time=START_WALL + lead_s)
        saved_state = SavedState(Provenance.RESTORED, checkpoint)
    driver = EngineDriver(saved_state=saved_state)
    region_time, neighbor_wall = saved_state.checkpoint.region_time, driver.now.wall
    if wrong_time == "clock":
        driver.now = Instant(driver.now.monotonic, driver.now.wall + lead_s)
    elif wrong_time == "record":
        record = PeerRecord(0, INCARNATION + 1, 1, START_WALL + lead_s)
        driver.engine.recovery.compare_record(record, INCARNATION)
    driver.deliver_frame(FIRST, wall=neighbor_wall, region_time=region_time)
    while not driver.engine.recovery.has_saved_step:
        driver.run_steps()
    ledger = driver.engine.model._network.ledger
    assert ledger.is_withheld(START_WALL)
    assert not ledger.is_withheld(START_WALL + 60)


def test_unanswered_upgrade_with_a_clock_that_is_ahead_withholds_only_the_past():
    driver = EngineDriver(saved_state=create_state_without_pools("upgraded"))
    driver.now = Instant(driver.now.monotonic, driver.now.wall + 365 * 86400)
    while not driver.engine.recovery.has_saved_step:
        driver.run_steps()
    corrected = start_site(SavedState(Provenance.SAVED, driver.engine.checkpoint))
    assert count_next_live_slots(corrected) > 0


@pytest.mark.parametrize(("own_day", "neighbor_day"), [(10, 30), (30, 10)])
def test_lost_site_that_no_neighbor_remembers_withholds_up_to_the_later_clock(
    own_day, neighbor_day
):
    driver = EngineDriver(saved_state=SavedState(Provenance.LOST))
    driver.now = Instant(driver.now.monotonic, START_WALL + own_day * 86400)
    while not driver.engine.recovery.has_saved_step:
        elapsed_s = driver.now.wall - START_WALL + (neighbor_day - own_day) * 86400
        driver.deliver_frame(FIRST, wall=START_WALL + elapsed_s, region_time=1.001 * elapsed_s)
        driver.run_steps()
    assert driver.engine.model._network.ledger.is_withheld(START_WALL + 29 * 86400)


def test_upgrade_withholds_up_to_the_saved_step_if_its_wall_clock_was_behind():
    checkpoint = create_state_without_pools("upgraded").checkpoint
    checkpoint = replace(checkpoint, region_time=checkpoint.region_time + 1.001 * 86400)
    driver = EngineDriver(saved_state=SavedState(Provenance.SAVED, checkpoint))
    driver.now = Instant(driver.now.monotonic, START_WALL + 2 * 86400)
    ledger = driver.start_serving().engine.model._network.ledger
    assert ledger.is_withheld(START_WALL + 86400 - 60)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="KJ35: no input shows the lost steps' times"
)
def test_lost_site_withholds_its_past_although_all_clocks_are_behind():
    last_sent_time = START_WALL + 86400
    driver = start_with_clock_leads(SavedState(Provenance.LOST), 0, 0)
    assert driver.engine.model._network.ledger.is_withheld(last_sent_time)


def start_with_clock_leads(saved_state, own_lead_s, neighbor_lead_s):
    """Return a driver that has saved its first step, in a region whose region clock is right."""
    driver = EngineDriver(saved_state=saved_state)
    driver.now = Instant(driver.now.monotonic, START_WALL + own_lead_s)
    for _ in range(2):  # the second frame confirms the region time
        driver.deliver_frame(FIRST, wall=START_WALL + neighbor_lead_s, region_time=100.1)
    driver.run_steps(10)
    assert driver.engine.recovery.has_saved_step
    return driver


@pytest.mark.parametrize(
    ("cause", "own_lead_days", "neighbor_lead_days", "expected_days"),
    [
        ("lost", 0, 3, 3),
        ("restored", 0, 3, 3),
        ("restored", 0, 365, 7),
        ("restored", 365, 0, 365),
        ("upgraded", 0, 3, 0),
        ("upgraded", 365, 0, 0),
    ],
)
def test_later_clock_extends_the_withheld_times_only_if_steps_are_missing(
    cause, own_lead_days, neighbor_lead_days, expected_days
):
    saved_state = create_state_without_pools(cause)
    driver = start_with_clock_leads(saved_state, own_lead_days * 86400, neighbor_lead_days * 86400)
    ledger, limit = driver.engine.model._network.ledger, START_WALL + expected_days * 86400
    assert ledger.is_withheld(limit - 60)
    assert not ledger.is_withheld(limit + 60)


def list_problems(driver):
    origin = build_status(driver.engine, driver.now).origin
    return list_withholding_problems(driver.engine, origin)


@pytest.mark.parametrize("lead_s", [3 * 86400, 365 * 86400])
def test_withheld_future_is_reported_until_another_restore_ends_it(lead_s):
    backup = create_state_without_pools("restored")
    checkpoint = start_with_clock_leads(backup, lead_s, 0).engine.checkpoint
    corrected = start_site(SavedState(Provenance.SAVED, checkpoint))
    [problem] = list_problems(corrected)
    assert (problem.code, problem.severity) == ("embeddings_withheld", "warning")
    assert format_timestamp(START_WALL + lead_s) in problem.message
    assert count_next_live_slots(corrected) == 0
    assert list_withholding_problems(corrected.engine, START_WALL + lead_s + 60) == []
    restored = start_site(backup)
    assert list_problems(restored) == [] and count_next_live_slots(restored) > 0

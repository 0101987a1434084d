from contextlib import closing
from unittest.mock import create_autospec

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from splitcast.engine.checkpoint import Checkpoint, Provenance, SavedState
from splitcast.engine.report import build_status
from splitcast.protocol.codec import LIVE
from splitcast.protocol.messages import SLOT_COUNT
from splitcast.protocol.quantization import create_slot_mask, mask_slots
from splitcast.schema.region_parameters import RegionParameters
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.worker.monitors.neighbor_problems import list_neighbor_problems
from tests.support.engine import FIRST, SECOND, START_WALL, EngineDriver
from tests.support.frames import create_message


def count_predictions(driver, monkeypatch):
    forecaster_type = type(driver.engine.model.create_forecaster())
    predict = create_autospec(forecaster_type.predict, side_effect=forecaster_type.predict)
    monkeypatch.setattr(forecaster_type, "predict", predict)
    return predict


@pytest.mark.parametrize("strict", [False, True])
def test_inputs_are_omitted_one_by_one_while_no_step_is_saved(strict):
    driver = EngineDriver(strict_fallback=strict).start_serving()
    step = driver.step
    driver.deliver_live_embedding(FIRST, step - 1)
    driver.deliver_live_embedding(SECOND, step)
    driver.run_steps()
    states = []
    while driver.get_region_time() < (step + 5) * 0.5:
        forecast = driver.get_forecast()
        assert forecast.step == step + 1
        state = (forecast.mode, forecast.neighbor_steps, forecast.missing_neighbors)
        states += [] if state in states else [state]
        expiry_time = driver.engine.publisher.get_expiry_time()
        if driver.begin_step():
            driver.engine.abort_steps("no space left on device")
        assert driver.now.monotonic < expiry_time
    assert states == [
        ("joint", {FIRST: step - 1, SECOND: step}, ()),
        *([] if strict else [("partial", {SECOND: step}, (FIRST,))]),
        ("local_only", {}, (FIRST, SECOND)),
    ]


def test_changed_fallback_applies_before_the_next_step(driver):
    driver.deliver_live_embedding(FIRST, driver.step)
    driver.run_steps()
    for is_strict, expected_mode in ((True, "local_only"), (False, "partial")):
        driver.engine.publisher.set_strict_fallback(is_strict, driver.now)
        assert driver.get_forecast().mode == expected_mode


def test_expired_forecast_becomes_the_fallback_without_a_prediction(driver, monkeypatch):
    driver.deliver_live_embedding(FIRST, driver.step - 1)
    driver.deliver_live_embedding(SECOND, driver.step)
    driver.run_steps()
    fallback = driver.engine.publisher.get_fallback_forecast()
    predict = count_predictions(driver, monkeypatch)
    driver.advance_time(driver.engine.publisher.get_expiry_time() - driver.now.monotonic + 1e-4)
    forecast = driver.get_forecast()
    assert (forecast.mode, forecast.neighbor_steps) == ("local_only", {})
    assert forecast.values is fallback.values and not predict.called


def test_input_that_would_expire_before_the_next_step_is_renewed(driver):
    driver.exchange.phase = 0.9
    driver.run_steps(2)
    driver.deliver_live_embedding(FIRST, driver.step - 1)
    driver.run_steps()
    before = driver.get_forecast()
    driver.deliver_live_embedding(FIRST, driver.step - 1)
    assert driver.begin_step() is None
    after = driver.get_forecast()
    assert (after.step, after.neighbor_steps) == (before.step, {FIRST: before.step - 1})
    assert after.values is before.values


def test_steps_with_equal_inputs_share_their_arrays_and_predict_nothing(driver, monkeypatch):
    def run_step():
        driver.deliver_live_embedding(FIRST, driver.step)
        driver.run_steps()
        return driver.get_forecast(), driver.engine.publisher.get_fallback_forecast()

    first = run_step()
    predict = count_predictions(driver, monkeypatch)
    for before, after in zip(first, run_step(), strict=True):
        assert after.step == before.step + 1
        for name in ("values", "lower", "upper", "typical", "speed", "detector_flags"):
            assert getattr(after, name) is getattr(before, name)
    assert not predict.called


def test_forecast_is_cached_until_a_reading_or_the_origin_changes(driver):
    first = driver.get_forecast()
    assert driver.get_forecast() is first
    driver.add_readings(START_WALL - 600, START_WALL)
    second = driver.get_forecast()
    assert (second.step, second.latest_reading) == (first.step, START_WALL - 60)
    assert not np.array_equal(first.values, second.values)
    driver.advance_time(62)
    assert driver.get_forecast().origin == START_WALL + 60


def test_late_site_readmits_a_flapping_neighbor_when_steady_or_reconnected(driver, monkeypatch):
    def run_steps(pattern):
        states = ""
        for is_fresh in pattern:
            driver.deliver_live_embedding(FIRST, driver.step - (0 if is_fresh == "+" else 5))
            driver.run_steps()
            states += "+" if driver.get_forecast().neighbor_steps else "-"
        return states

    assert run_steps("+-+-+-+") == "+-+-+-+"
    driver.exchange.open_edge(FIRST)
    monkeypatch.setattr(driver.engine.shedder, "is_shedding", lambda: True)
    assert run_steps("++-++-++-+++++") == "++-++---------"
    assert build_status(driver.engine, driver.now).neighbors[FIRST].state == "flapping"
    assert run_steps("++-+") == "++--"
    driver.exchange.open_edge(FIRST)
    assert run_steps("+") == "+"


def test_origin_must_be_within_one_interval(driver):
    driver.deliver_live_embedding(FIRST, driver.step, START_WALL - 60)
    driver.deliver_live_embedding(SECOND, driver.step, START_WALL - 120)
    driver.run_steps()
    assert driver.get_forecast().missing_neighbors == (SECOND,)


@pytest.fixture
def long_step_period(monkeypatch, request):
    step_period_s = getattr(request, "param", 180)

    def create_parameters(**fields):
        return RegionParameters(**fields | {"step_period_s": step_period_s})

    monkeypatch.setattr("tests.support.engine.RegionParameters", create_parameters)
    return step_period_s


@pytest.mark.parametrize("may_be_removed", [False, True])
def test_relayed_origin_outlasts_a_long_step(long_step_period, may_be_removed):
    driver = EngineDriver(replay=True).start_serving()
    driver.run_steps(20)
    fields = {"origin_distance": 1, "origin_may_be_removed": may_be_removed}
    driver.deliver_live_embedding(FIRST, driver.step, START_WALL - 300, **fields)
    driver.run_steps()
    assert driver.get_forecast().origin == START_WALL - 300


TOO_OLD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="CF15: over 15 minutes old")


@pytest.mark.parametrize(
    "long_step_period", [30, 60, 180, 440, pytest.param(900, marks=TOO_OLD)], indirect=True
)
def test_embedding_of_the_last_step_is_used_if_a_step_exceeds_the_interval(long_step_period):
    driver = EngineDriver().start_serving()
    for _ in range(4):
        driver.deliver_live_embedding(FIRST, driver.step, driver.get_forecast().origin)
        driver.run_steps()
        assert driver.get_forecast().missing_neighbors == (SECOND,)
        driver.advance_time(0.99 * long_step_period)
        assert driver.get_forecast().missing_neighbors == (SECOND,)


@pytest.mark.parametrize(
    ("long_step_period", "max_lag_s"),
    [(27, 60), (180, 420), (3600, 900)],
    indirect=["long_step_period"],
)
def test_long_step_admits_only_the_origins_of_two_steps(long_step_period, max_lag_s):
    driver = EngineDriver().start_serving()
    origin, publisher = driver.get_forecast().origin, driver.engine.publisher
    results = []
    for lag_s in (-120, -60, max_lag_s, max_lag_s + 60):
        driver.deliver_live_embedding(FIRST, driver.step, origin - lag_s)
        message = driver.engine.neighbors[FIRST].live_message
        results.append(
            publisher.list_expiry_times([message], driver.step, origin)[0]
            > driver.get_region_time()
        )
    assert results == [False, True, True, False]


def test_wall_clock_skew_excludes_the_neighbor_and_is_reported(driver):
    driver.deliver_live_embedding(FIRST, driver.step, wall=driver.now.wall + 90)
    driver.run_steps()
    status = build_status(driver.engine, driver.now)
    assert status.mode == "local_only"
    assert [item.state for item in status.neighbors.values()] == ["wall_clock_skew", "silent"]
    assert "90.0 s" in next(list_neighbor_problems(status)).message


def test_replay_origin_is_the_newest_known_in_the_region():
    driver = EngineDriver(replay=True).start_serving()
    assert driver.get_forecast().origin == START_WALL - 600
    for neighbor_id, offset_s in ((FIRST, -300), (SECOND, -900), (FIRST, 86400)):
        driver.deliver_live_embedding(neighbor_id, driver.step, START_WALL + offset_s)
        driver.run_steps()
        assert driver.get_forecast().origin == START_WALL - 300


@pytest.mark.parametrize(("offset_s", "distance"), [(-900, 0), (-300, 64)])
def test_replay_origin_returns_if_its_reading_is_removed_or_only_echoed(offset_s, distance):
    driver = EngineDriver(replay=True).start_serving()
    for neighbor_id in (FIRST, SECOND):
        driver.exchange.open_edge(neighbor_id)
    driver.deliver_live_embedding(SECOND, driver.step, START_WALL - 600)
    driver.deliver_live_embedding(FIRST, driver.step, START_WALL - 300, origin_distance=2)
    frames = driver.run_steps()
    assert (frames[FIRST].origin_distance, frames[SECOND].origin_distance) == (64, 3)
    driver.deliver_live_embedding(
        FIRST, driver.step, START_WALL + offset_s, origin_distance=distance
    )
    driver.run_steps()
    assert driver.get_forecast().origin == START_WALL - 600


def test_replay_origin_of_a_neighbor_outlasts_a_restart():
    driver = EngineDriver(replay=True).start_serving()
    driver.deliver_live_embedding(FIRST, driver.step, START_WALL - 300)
    driver.run_steps()
    checkpoint = msgpack.decode(
        msgpack.encode(driver.engine.checkpoint, enc_hook=bytes), type=Checkpoint
    )
    state = SavedState(checkpoint=checkpoint, provenance=Provenance.SAVED)
    restarted = EngineDriver(state, replay=True).start_serving()
    assert restarted.get_forecast().origin == START_WALL - 300


@pytest.mark.parametrize(("distance", "offset_s"), [(0, -300), (1, -600)])
def test_replay_origin_that_a_silent_neighbor_has_relayed_expires(distance, offset_s):
    driver = EngineDriver(replay=True).start_serving()
    driver.deliver_live_embedding(FIRST, driver.step, START_WALL - 300, origin_distance=distance)
    for step_count in (31, 31):
        driver.deliver_live_embedding(SECOND, driver.step, START_WALL - 600, origin_removal_count=1)
        driver.run_steps(step_count)
    assert driver.get_forecast().origin == START_WALL + offset_s


def test_isolated_site_keeps_a_relayed_origin_until_it_learns_of_a_removal():
    driver = EngineDriver(replay=True).start_serving()
    driver.deliver_live_embedding(FIRST, driver.step, START_WALL - 300, origin_distance=1)
    driver.run_steps(62)
    for count in (0, 1):
        assert driver.get_forecast().origin == START_WALL - 300
        driver.deliver_live_embedding(
            SECOND, driver.step, START_WALL - 600, origin_removal_count=count
        )
        driver.run_steps()
    assert driver.get_forecast().origin == START_WALL - 600


@pytest.mark.parametrize("cause", ["neighbor", "block", "own_reading"])
def test_removal_of_an_origin_is_announced_also_after_a_restart(cause):
    driver = EngineDriver(replay=True).start_serving()
    driver.deliver_live_embedding(FIRST, driver.step, START_WALL - 300)
    driver.deliver_live_embedding(SECOND, driver.step, START_WALL - 300, origin_distance=1)
    if cause == "block":
        driver.exchange.discard_neighbor(FIRST, driver.now)
    elif cause == "neighbor":
        driver.deliver_live_embedding(FIRST, driver.step, START_WALL - 600)
    else:
        driver.add_readings(START_WALL - 360, START_WALL - 300)  # which the restarted site lacks
    driver.run_steps()
    checkpoint = msgpack.decode(
        msgpack.encode(driver.engine.checkpoint, enc_hook=bytes), type=Checkpoint
    )
    restarted = EngineDriver(SavedState(Provenance.SAVED, checkpoint), replay=True).start_serving()
    frame = restarted.run_steps()[SECOND]
    assert (frame.origin_removal_count, frame.origin_may_be_removed) == (1, True)


@pytest.mark.parametrize(
    ("provenance", "expected"),
    [(Provenance.SAVED, 0), (Provenance.RESTORED, 4), (Provenance.LOST, 4)],
)
def test_start_without_the_last_checkpoint_counts_as_a_removal(provenance, expected):
    checkpoint = EngineDriver(replay=True).start_serving().engine.checkpoint
    saved_state = SavedState(provenance, None if provenance is Provenance.LOST else checkpoint)
    driver = EngineDriver(saved_state, replay=True)
    driver.deliver_frame(FIRST, origin_removal_count=3)
    assert driver.start_serving().run_steps()[FIRST].origin_removal_count == expected


@pytest.mark.parametrize("is_restored", [False, True])
def test_forced_start_counts_one_removal_once_a_neighbor_serves(tmp_path, is_restored):
    with closing(CheckpointStore(tmp_path)) as store:
        if is_restored:
            store.save([EngineDriver(replay=True).start_serving().begin_step()])
            store.mark_restored()
        store.set_provenance(Provenance.SAVED)  # as `site force-recovery` does
        driver = EngineDriver(store.load(), replay=True).start_serving()
    counts = []
    for is_serving in (False, True, True):
        saved_state = SavedState(Provenance.SAVED, driver.engine.checkpoint)
        driver = EngineDriver(saved_state, replay=True).start_serving()
        driver.deliver_frame(FIRST, origin_removal_count=3 * is_serving, serving=is_serving)
        counts.append(driver.run_steps(2)[FIRST].origin_removal_count)
    assert counts == [0, 4, 4]


def test_replay_origin_outlasts_a_stopped_relay():
    driver = EngineDriver(replay=True).start_serving()
    driver.deliver_live_embedding(FIRST, driver.step, START_WALL - 300, origin_distance=1)
    for step_count in (31, 31):
        driver.deliver_live_embedding(SECOND, driver.step, START_WALL - 300, origin_distance=64)
        driver.run_steps(step_count)
    assert driver.get_forecast().origin == START_WALL - 300


def test_input_expires_200_ms_before_it_is_four_steps_old(driver):
    tag = driver.step
    driver.deliver_live_embedding(FIRST, tag)
    driver.run_steps()
    driver.advance_time((tag + 4) * 0.5 - 0.201 - driver.get_region_time())
    assert driver.get_forecast().neighbor_steps == {FIRST: tag}
    driver.advance_time(0.002)
    assert driver.get_forecast().neighbor_steps == {}


@pytest.mark.parametrize("has_reading", [True, False])
def test_new_origin_waits_briefly_for_its_readings(driver, has_reading):
    driver.advance_time(START_WALL + 59 - driver.now.wall)
    driver.run_steps(4)
    assert driver.now.wall > START_WALL + 60 and driver.get_forecast().origin == START_WALL
    if has_reading:
        driver.add_readings(START_WALL, START_WALL + 60)
    driver.run_steps(1 if has_reading else 10)
    assert driver.get_forecast().origin == START_WALL + 60


def test_status_has_no_exact_loss(driver):
    driver.engine.loss = 1.67425
    assert build_status(driver.engine, driver.now).loss == 1.7


@pytest.mark.parametrize(("strict", "expected_mode"), [(False, "partial"), (True, "local_only")])
def test_empty_embedding_is_no_input(strict, expected_mode):
    driver = EngineDriver(strict_fallback=strict).start_serving()
    message = create_message(LIVE, driver.step, START_WALL)
    payload = mask_slots(message.payload, create_slot_mask([False] * SLOT_COUNT))
    driver.deliver_frame(FIRST, replace(message, payload=payload))
    driver.deliver_live_embedding(SECOND, driver.step)
    driver.run_steps()
    forecast, status = driver.get_forecast(), build_status(driver.engine, driver.now)
    assert (forecast.mode, FIRST in forecast.missing_neighbors) == (expected_mode, True)
    assert [item.code for item in list_neighbor_problems(status)] == ["neighbor_empty"]


def test_embedding_of_other_pretrained_weights_is_no_input(driver):
    for weights_id, expected_mode in ((1, "partial"), (driver.engine.weights_id, "joint")) * 2:
        terms = replace(driver.get_terms(FIRST), weights_id=weights_id)
        driver.deliver_live_embedding(FIRST, driver.step, terms=terms)
        driver.deliver_live_embedding(SECOND, driver.step)
        driver.run_steps()
        assert driver.get_forecast().mode == expected_mode

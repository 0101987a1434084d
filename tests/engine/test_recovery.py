import json
import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.engine.checkpoint import Checkpoint, Provenance, SavedState, pack_arrays
from splitcast.engine.engine import Engine
from splitcast.engine.recovery import POLL_INTERVAL_S
from splitcast.engine.report import build_status
from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.protocol.messages import PeerRecord
from splitcast.schema.instant import Instant
from splitcast.schema.region_parameters import RegionParameters
from tests.support.engine import FIRST, INCARNATION, SECOND, EngineDriver


def test_saved_site_resumes_alone_above_its_saved_step(driver):
    driver.advance_time(500)  # the restarted site's wall clock is behind by this much
    driver.run_steps()
    saved = driver.engine.checkpoint
    restarted = EngineDriver(SavedState(Provenance.SAVED, saved))
    assert pack_arrays(restarted.engine.model.get_state()) == saved.model_state
    assert restarted.get_forecast() is None
    assert saved.step < restarted.start_serving().step <= saved.step + 10


@pytest.mark.parametrize("provenance", [Provenance.LOST, Provenance.RESTORED])
def test_site_without_current_state_needs_a_fresh_frame_of_a_serving_neighbor(provenance):
    driver = EngineDriver(SavedState(provenance))
    for fields in ({"serving": False}, {"receiver_incarnation": 1}, {}):
        assert driver.get_forecast() is None
        for _ in range(8):
            driver.deliver_frame(FIRST, region_time=driver.now.monotonic + 9000, **fields)
            driver.run_steps()
    assert driver.get_forecast().step > 20_000


def test_lost_site_resumes_above_the_step_that_its_neighbor_remembers():
    driver = EngineDriver(SavedState(Provenance.LOST))
    driver.deliver_frame(FIRST, receiver_step=5000)
    assert 5000 < driver.start_serving().step <= 5010


def test_echoed_step_extrapolates_earlier_incarnations_only(driver):
    region_time = driver.get_region_time()
    driver.deliver_frame(FIRST, incarnation=1, region_time=region_time, serving=False)
    assert driver.run_steps()[FIRST].receiver_step == 0
    driver.advance_time(9.5)
    driver.deliver_frame(FIRST, incarnation=2, region_time=region_time + 50, serving=False)
    assert driver.run_steps()[FIRST].receiver_step == int(2 * region_time) + 20


def test_remembered_step_counts_although_the_neighbor_clock_is_out_of_range():
    driver = EngineDriver()
    assert not driver.deliver_frame(FIRST, region_time=1e9, receiver_step=5000)
    assert 5000 < driver.start_serving().step <= 5010


def test_listening_ends_once_every_neighbor_has_answered():
    driver = EngineDriver()
    driver.deliver_frame(FIRST, serving=False)
    assert driver.begin_step() is None
    driver.deliver_frame(SECOND, serving=False)
    answer_time = driver.now.monotonic
    assert driver.begin_step().checkpoint.step == pytest.approx(202, abs=2)  # by the wall clock
    assert driver.now.monotonic - answer_time <= POLL_INTERVAL_S


def test_pause_does_not_use_up_the_listening_time():
    driver = EngineDriver()
    driver.advance_time(60)
    assert driver.begin_step() is None
    driver.deliver_frame(FIRST, receiver_step=5000, receiver_incarnation=1)
    driver.advance_time(60)
    assert driver.begin_step().checkpoint.step > 5000


def test_first_step_is_not_below_the_remembered_one_at_any_phase():
    driver = EngineDriver()
    for neighbor_id in (FIRST, SECOND):
        driver.deliver_frame(neighbor_id, receiver_step=5000)
    assert driver.begin_step() is None
    assert driver.begin_step().checkpoint.step == 5000


def test_single_frame_is_remembered_across_a_restart_and_returned_at_once(driver):
    driver.deliver_frame(FIRST, region_time=9000)
    driver.run_steps()
    assert driver.step < 300
    restarted = EngineDriver(SavedState(Provenance.SAVED, driver.engine.checkpoint))
    _, frame = restarted.exchange.create_hello(FIRST, restarted.now)
    assert frame.receiver_step == 18_000


@pytest.mark.parametrize(("lag_s", "expected_time"), [(3, 100.1), (45, 55.055)])
def test_wall_clock_corrects_a_plausible_delay_of_the_answers(lag_s, expected_time):
    driver = EngineDriver()
    for neighbor_id in (FIRST, SECOND) * 2:
        driver.deliver_frame(neighbor_id, region_time=100 - lag_s, wall=driver.now.wall - lag_s)
    driver.begin_step()
    assert driver.get_region_time() == pytest.approx(expected_time, abs=0.01)


def test_first_step_runs_when_listening_ends_instead_of_in_the_next_slot():
    driver = EngineDriver()
    start = driver.now.monotonic
    while driver.begin_step() is None:
        driver.deliver_frame(FIRST)
    assert driver.now.monotonic - start == pytest.approx(2.0)


def test_short_pause_at_the_end_of_the_listening_time_extends_it():
    driver = EngineDriver()
    start = driver.now.monotonic
    while driver.now.monotonic - start < 1.4:
        assert driver.begin_step() is None
    driver.advance_time(0.7)
    assert driver.begin_step() is None
    driver.deliver_frame(FIRST, receiver_step=5000)
    assert driver.start_serving().step >= 5000


def test_only_a_recovering_neighbor_is_answered_and_only_within_the_budget(driver):
    engine = driver.engine
    driver.deliver_frame(FIRST, serving=True)
    assert engine.exchange.answer_neighbor(FIRST, driver.now) == {}
    driver.deliver_frame(FIRST, serving=False, incarnation=12345)
    token_count = engine.exchange.bucket.get_tokens(driver.now.monotonic)
    frame = engine.exchange.answer_neighbor(FIRST, driver.now)[FIRST]
    assert (frame.receiver_incarnation, frame.messages) == (12345, ())
    engine.exchange.bucket.charge_bytes(token_count)
    assert engine.exchange.answer_neighbor(FIRST, driver.now) == {}


def start_driver(saved_state, wall_offset_s, **options):
    driver = EngineDriver(saved_state, **options)
    driver.now = Instant(driver.now.monotonic, driver.now.wall + wall_offset_s)
    return driver


@pytest.mark.parametrize("age_days", [60, 100, 400, 1826])
@pytest.mark.parametrize("provenance", Provenance)
@pytest.mark.parametrize("site_count", [1, 2])
def test_site_resumes_above_the_step_that_a_new_member_gave_it(age_days, provenance, site_count):
    """With two sites, the answer is that of a neighbor that is far behind and has no record."""
    age_s, driver = age_days * 86400, EngineDriver(site_count=site_count).start_serving()
    first_checkpoint = driver.engine.checkpoint
    driver.advance_time(age_s)
    driver.run_steps()
    served_step = max(driver.step, start_driver(SavedState(), age_s).start_serving().step)
    has_checkpoint = provenance in (Provenance.SAVED, Provenance.RESTORED)
    for checkpoint in (first_checkpoint, driver.engine.checkpoint) if has_checkpoint else (None,):
        is_forced = site_count == 1 and provenance is not Provenance.NEW
        saved_state = SavedState(Provenance.SAVED if is_forced else provenance, checkpoint)
        restarted = start_driver(saved_state, age_s + 10, site_count=site_count)
        if site_count > 1:
            restarted.deliver_frame(FIRST)
        assert served_step < restarted.start_serving().step < served_step + 30


def test_start_of_a_new_member_does_not_move_an_old_region(driver):
    driver.advance_time(400 * 86400)
    driver.run_steps()
    assert start_driver(SavedState(), 400 * 86400).start_serving().step <= driver.step + 2


def test_wall_clock_step_makes_a_running_site_skip_no_step(driver):
    step, driver.now = driver.step, Instant(driver.now.monotonic, driver.now.wall + 1e8)
    start = driver.now.monotonic
    driver.run_steps(100)
    assert driver.step == step + 100
    assert driver.now.monotonic - start == pytest.approx(50, abs=0.11)


@pytest.mark.parametrize("is_serving", [True, False])
def test_any_answer_overrides_a_wall_clock_that_is_ahead(is_serving):
    driver = start_driver(SavedState(), 30 * 86400)
    driver.deliver_frame(FIRST, wall=driver.now.wall - 30 * 86400, serving=is_serving)
    assert driver.start_serving().step < 220


def test_repeated_starts_with_a_wrong_wall_clock_do_not_isolate_a_site(driver):
    saved_state = SavedState()
    for day_count in (92, 184, 276, 368, 460, 80_000):
        wrong = start_driver(saved_state, day_count * 86400).start_serving()
        saved_state = SavedState(Provenance.SAVED, wrong.engine.checkpoint)
    assert deliver_clock(wrong, driver)


def deliver_clock(sender, receiver):
    """Deliver the region times of two frames of `sender`. Return whether they were accepted."""
    results = []
    for frame in [sender.run_steps()[FIRST]] * 2:
        times = {"region_time": frame.region_time, "justified_time": frame.justified_time}
        results.append(receiver.deliver_frame(FIRST, **times))
    return all(results)


@pytest.mark.parametrize("age_days", [0, 400, 1826])
@pytest.mark.parametrize("wall_jump_days", [0, 400])
def test_jump_of_400_days_is_rejected_also_after_its_site_restarts(age_days, wall_jump_days):
    sender, receiver = (start_driver(SavedState(), age_days * 86400) for _ in range(2))
    now = sender.start_serving().now
    sender.now = Instant(now.monotonic + 400 * 86400, now.wall + wall_jump_days * 86400)
    step = receiver.start_serving().step
    assert not deliver_clock(sender, receiver)
    saved_state = SavedState(Provenance.SAVED, sender.engine.checkpoint)
    assert not deliver_clock(start_driver(saved_state, age_days * 86400).start_serving(), receiver)
    receiver.run_steps()
    assert receiver.step == step + 1


def test_start_with_a_wrong_wall_clock_excludes_no_site_years_later(driver):
    assert deliver_clock(start_driver(SavedState(), 3650 * 86400).start_serving(), driver)
    driver.replace_model()
    driver.run_steps()
    saved_state = SavedState(Provenance.SAVED, driver.engine.checkpoint)
    relay = start_driver(saved_state, 800 * 86400).start_serving()
    lost = start_driver(SavedState(Provenance.LOST), 800 * 86400)
    assert deliver_clock(relay, lost)
    assert lost.start_serving().step >= relay.step > 2 * 4450 * 86400


def test_lost_site_with_a_wall_clock_years_behind_follows_its_neighbor():
    neighbor = start_driver(SavedState(), 1826 * 86400).start_serving()
    lost = EngineDriver(SavedState(Provenance.LOST))
    assert deliver_clock(neighbor, lost)
    assert lost.start_serving().step >= neighbor.step


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="SV16: a wrong wall clock looks like a long downtime"
)
def test_unanswered_start_with_a_wrong_wall_clock_does_not_move_the_step(driver):
    saved_state = SavedState(Provenance.SAVED, driver.engine.checkpoint)
    assert start_driver(saved_state, 30 * 86400).start_serving().step < driver.step + 100


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="KJ62: it looks like a restart with a right clock"
)
def test_unanswered_start_from_an_old_disk_with_a_slow_clock_lowers_no_step(driver):
    old_disk = SavedState(Provenance.SAVED, driver.engine.checkpoint)
    driver.advance_time(86400)
    driver.run_steps()
    assert start_driver(old_disk, 10).start_serving().step >= driver.step


@pytest.mark.parametrize("seed", range(24))
def test_lost_or_restored_site_never_takes_its_step_from_its_clock_alone(driver, seed):
    """A neighbor of another wire version sends no frame, like an unreachable one."""
    generator = random.Random(seed)
    backup = start_driver(SavedState(), generator.choice((0, 7200))).start_serving()
    checkpoint = backup.engine.checkpoint if seed % 2 else None
    provenance = Provenance.RESTORED if checkpoint else Provenance.LOST
    error_s = generator.choice((-1, 1)) * 10 ** generator.uniform(0, 8)
    site_count = 1 + seed % 3
    restarted = start_driver(SavedState(provenance, checkpoint), error_s, site_count=site_count)
    restarted.run_steps(30)
    assert restarted.get_forecast() is None
    [problem] = build_status(restarted.engine, restarted.now).problem_details
    assert problem.code == "recovering" and provenance in problem.message
    assert "force-recovery" in problem.remedy and "clock" in problem.remedy
    assert ("start a neighbor" in problem.remedy) == (site_count > 1)

    driver.run_steps(40)
    forced = start_driver(SavedState(Provenance.SAVED, checkpoint), 30, site_count=site_count)
    assert forced.start_serving().step > driver.step


@pytest.mark.parametrize("site_count", [1, 3])
def test_new_site_serves_without_a_neighbor(site_count):
    assert EngineDriver(SavedState(), site_count=site_count).start_serving().step > 200


@pytest.mark.parametrize(("own_error_s", "neighbor_error_s"), [(0, -1.7e9), (-1.7e9, 0)])
def test_wall_clock_before_the_creation_does_not_hold_back_an_old_disk(
    driver, own_error_s, neighbor_error_s
):
    saved_state = SavedState(Provenance.SAVED, driver.engine.checkpoint)
    driver.advance_time(3600)
    driver.run_steps()
    restarted = start_driver(saved_state, 3700 + own_error_s)
    wall = restarted.now.wall - own_error_s + neighbor_error_s
    restarted.deliver_frame(FIRST, region_time=0.0, wall=wall, serving=False)
    assert driver.step < restarted.start_serving().step < driver.step + 300


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="SV30: a started site serves only after it has saved a step",
)
def test_site_that_restarts_on_a_failing_disk_serves(driver):
    restarted = EngineDriver(SavedState(Provenance.SAVED, driver.engine.checkpoint))
    for _ in range(60):
        if restarted.begin_step():
            restarted.engine.abort_steps("Input/output error")
    assert restarted.get_forecast() is not None


@pytest.mark.parametrize(("lost_count", "is_resumed"), [(0, True), (1, False)])
def test_restart_within_the_saved_slot_serves_without_waiting_for_the_next(
    driver, lost_count, is_resumed
):
    restarted = EngineDriver(SavedState(Provenance.SAVED, driver.engine.checkpoint))
    restarted.engine.recovery.compare_record(PeerRecord(0, 1, driver.step + lost_count), 2)
    for neighbor_id in (FIRST, SECOND):
        restarted.deliver_frame(neighbor_id)
    assert restarted.begin_step() is None
    restarted.engine.publish_step()
    forecast = restarted.get_forecast()
    assert (forecast and forecast.step) == (driver.step if is_resumed else None)


def test_neighbor_with_the_same_wrong_wall_clock_does_not_confirm_it():
    driver = start_driver(SavedState(), 400 * 86400)
    driver.deliver_frame(FIRST, serving=False)
    driver.deliver_frame(SECOND, wall=driver.now.wall - 400 * 86400)
    assert driver.start_serving().step < 220


@pytest.mark.parametrize("rate", [1, 1.001])
def test_upgrade_never_lowers_the_step(driver, monkeypatch, rate):
    """Release 0.6.0 omitted the drift margin until the `nominal_start_time` of its checkpoint."""
    age_s, created_at = 60 * 86400, driver.now.wall - 60 * 86400

    def create_parameters(**fields):
        return RegionParameters(**fields | {"created_at": int(created_at)})

    monkeypatch.setattr("tests.support.engine.RegionParameters", create_parameters)
    times = {"region_time": rate * age_s, "justified_time": rate * age_s}
    fields = msgspec.structs.asdict(driver.engine.checkpoint) | times
    fields |= {"step": int(2 * rate * age_s), "nominal_start_time": driver.now.wall + 86400}
    earlier = msgspec.msgpack.decode(
        msgspec.msgpack.encode(fields, enc_hook=bytes), type=Checkpoint
    )
    upgraded = EngineDriver(SavedState(Provenance.SAVED, earlier)).start_serving()
    assert earlier.step < upgraded.step == pytest.approx(2.002 * age_s, abs=20)


def test_blocked_neighbor_leaves_the_forecast_and_origin_of_a_replaced_engine():
    driver = EngineDriver(replay=True).start_serving()
    own_origin = driver.get_forecast().origin
    driver.deliver_live_embedding(FIRST, driver.step)
    driver.run_steps()
    assert driver.get_forecast().mode == "partial" and driver.get_forecast().origin > own_origin
    driver.replace_model()
    driver.exchange.discard_neighbor(FIRST, driver.now)
    assert (driver.get_forecast().mode, driver.get_forecast().origin) == ("local_only", own_origin)
    driver.run_steps()
    assert driver.engine.checkpoint.replay_origins == ()


@pytest.mark.parametrize(("low_count", "is_reported"), [(5, True), (0, False)])
def test_site_without_flows_reports_that_it_shares_less(low_count, is_reported):
    driver = EngineDriver(model=ModelConfig(low_count=low_count))
    driver.history.has_quantity = lambda quantity: quantity == "speed"
    codes = [item.code for item in build_status(driver.engine, driver.now).problem_details]
    assert ("sharing_restricted" in codes) == is_reported


def test_saved_step_is_served_at_once_with_changed_detectors(driver):
    site = driver.manifest.sites["s000"]
    site = replace(site, detectors=(*site.detectors, "added"))
    manifest = replace(driver.manifest, sites=driver.manifest.sites | {"s000": site})
    history, engine = History(manifest.parameters, site.detectors), driver.engine
    saved_state = SavedState(Provenance.SAVED, engine.checkpoint)
    expected = driver.step, site.detectors

    engine.reconfigure(manifest, history, engine.options, driver.now)
    assert (driver.get_forecast().step, driver.get_forecast().detector_ids) == expected

    driver.engine = Engine(
        manifest, "s000", history, engine.options, saved_state, INCARNATION, driver.now
    )
    driver.exchange = driver.engine.exchange
    for neighbor_id in (FIRST, SECOND):
        driver.deliver_frame(neighbor_id)
    assert driver.begin_step() is None
    driver.engine.publish_step()
    assert (driver.get_forecast().step, driver.get_forecast().detector_ids) == expected


def test_saved_step_is_not_served_with_other_pretrained_weights(driver):
    saved = driver.engine.checkpoint
    description = json.loads(saved.model_state["description"].data)
    description["pretrained_digest"] = type(description["pretrained_digest"])(1)
    array = np.frombuffer(json.dumps(description).encode(), np.uint8)
    saved = replace(saved, model_state=saved.model_state | pack_arrays({"description": array}))
    restarted = EngineDriver(SavedState(Provenance.SAVED, saved))
    for neighbor_id in (FIRST, SECOND):
        restarted.deliver_frame(neighbor_id)
    assert restarted.begin_step() is None
    restarted.engine.publish_step()
    assert restarted.get_forecast() is None
    assert restarted.start_serving().step > saved.step

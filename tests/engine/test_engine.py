import numpy as np
import pytest

from splitcast.engine.checkpoint import pack_arrays
from splitcast.engine.report import build_status
from tests.support.engine import FIRST, INCARNATION, SECOND, START_WALL
from tests.support.frames import GRADIENT, LIVE, RENEWAL, TRAINING, create_message


def test_step_is_invisible_until_confirmed_and_sent(driver):
    saved_step = driver.step
    pending = driver.begin_step()
    assert (pending.checkpoint.step, driver.get_forecast().step) == (saved_step + 1, saved_step)
    driver.engine.confirm_steps(driver.now)
    assert driver.take_frames()[FIRST].messages[0].step == saved_step + 1
    assert driver.get_forecast().step == saved_step
    driver.engine.publish_step()
    assert driver.get_forecast().step == saved_step + 1


def test_audit_record_lists_what_is_applied_and_sent(driver):
    step = driver.step
    driver.deliver_frame(FIRST, create_message(GRADIENT, step, incarnation=INCARNATION))
    driver.deliver_frame(SECOND, create_message(TRAINING, step - 1, START_WALL))
    record = driver.begin_step().audit_record
    driver.engine.confirm_steps(driver.now)
    frames = driver.take_frames()
    sent = [(key, item.kind, item.step) for key in frames for item in frames[key].messages]
    sent = [(key, RENEWAL if kind is LIVE else kind, step) for key, kind, step in sent]
    assert record.gradients_applied == [(FIRST, step)]
    assert sorted(record.messages_sent) == sorted(sent)
    assert [kind for _, kind, _ in sent] == [RENEWAL, TRAINING, RENEWAL, TRAINING, GRADIENT]


def test_aborted_step_restores_the_weights_and_sends_only_heartbeats(driver):
    saved = driver.engine.checkpoint
    gradient = create_message(GRADIENT, saved.step, incarnation=INCARNATION)
    driver.deliver_frame(FIRST, gradient)
    assert driver.begin_step().checkpoint.model_state != saved.model_state
    driver.engine.abort_steps("disk full")
    assert pack_arrays(driver.engine.model.get_state()) == saved.model_state
    assert [frame.messages for frame in driver.take_frames().values()] == [(), ()]
    assert driver.get_forecast().step == saved.step
    assert build_status(driver.engine, driver.now).problems == ["training is suspended: disk full"]

    driver.deliver_frame(FIRST, gradient)
    driver.run_steps()
    status = build_status(driver.engine, driver.now)
    assert (status.step, status.update_count) == (saved.step + 2, saved.update_count + 1)
    assert (status.gradients_applied, status.problems) == (0, [])


def test_missed_slots_are_skipped(driver):
    saved = driver.engine.checkpoint
    driver.advance_time(30.0)
    driver.run_steps()
    assert driver.step == saved.step + 60
    assert driver.engine.checkpoint.update_count == saved.update_count + 1


def test_new_model_does_not_apply_a_gradient_again(driver):
    gradient = create_message(GRADIENT, driver.step, incarnation=INCARNATION)
    driver.deliver_frame(FIRST, gradient)
    driver.run_steps()
    update_count = driver.engine.checkpoint.update_count
    driver.replace_model()
    for _ in range(3):
        driver.deliver_frame(FIRST, gradient)
        driver.run_steps()
    assert driver.engine.checkpoint.update_count == update_count + 3
    assert driver.engine.checkpoint.gradient_counts == {FIRST: 1}


def test_new_models_keep_serving_while_every_commit_fails(driver):
    saved_step = driver.step
    for _ in range(3):
        assert driver.begin_step() is not None
        driver.engine.abort_steps("no space left on device")
        assert all(frame.serving for frame in driver.take_frames().values())
        step_time = driver.engine.get_next_step_time()
        token_count = driver.exchange.bucket.get_tokens(driver.now.monotonic)
        driver.replace_model()
        assert driver.engine.get_next_step_time() == pytest.approx(step_time)
        assert driver.exchange.bucket.get_tokens(driver.now.monotonic) == token_count
        assert driver.engine.commit_error == "no space left on device"
        assert driver.get_forecast().step == saved_step
    driver.run_steps()
    assert driver.get_forecast().step == saved_step + 4


def test_slots_that_came_due_during_a_slow_flush_are_saved_together(driver):
    saved = driver.begin_step().checkpoint
    driver.advance_time(1.2)
    driver.engine.confirm_steps(driver.now, disk_wait_s=1.2)
    driver.take_frames()
    driver.engine.publish_step()
    steps = driver.engine.run_steps(driver.now)
    assert [item.checkpoint.step - saved.step for item in steps] == [1, 2]
    assert steps[-1].checkpoint.update_count == saved.update_count + 2
    assert [bool(item.audit_record.messages_sent) for item in steps] == [False, True]
    assert driver.get_forecast().step == saved.step


def test_slots_that_came_due_while_waiting_for_a_cpu_are_skipped(driver):
    saved = driver.begin_step().checkpoint
    driver.advance_time(1.2)
    driver.engine.confirm_steps(driver.now, disk_wait_s=0.01)
    [pending] = driver.engine.run_steps(driver.now)
    assert pending.checkpoint.step == saved.step + 2


def test_array_that_equals_its_packed_one_is_compared_once_and_until_either_changes():
    """After `load_state`, each step would compare the whole state of a large site."""
    first, copy, other = (np.frombuffer(bytes([x] * 8), np.float32) for x in (1, 1, 2))
    packed, sources = pack_arrays({"a": first}), {}
    assert pack_arrays({"a": copy}, packed, sources)["a"] is packed["a"]
    assert sources["a"][1] is copy
    assert pack_arrays({"a": copy}, packed, sources)["a"] is packed["a"]
    assert pack_arrays({"a": copy}, pack_arrays({"a": other}), sources) == packed
    assert pack_arrays({"a": other}, packed, sources) == pack_arrays({"a": other})
    assert not pack_arrays({}, packed, sources) and not sources


def test_writable_array_is_packed_again_although_it_is_the_same_object():
    array, sources = np.zeros(2, np.float32), {}
    packed = pack_arrays({"a": array}, None, sources)
    array += 1
    assert pack_arrays({"a": array}, packed, sources) == pack_arrays({"a": array}) != packed

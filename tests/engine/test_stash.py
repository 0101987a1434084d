import pytest

from tests.support.engine import FIRST, INCARNATION
from tests.support.frames import GRADIENT, create_message


def test_gradient_resent_in_new_frames_applies_once(driver):
    gradient = create_message(GRADIENT, driver.step, incarnation=INCARNATION)
    for _ in range(5):
        assert driver.deliver_frame(FIRST, gradient)
        driver.run_steps()
    assert driver.engine.checkpoint.gradient_counts == {FIRST: 1}


@pytest.mark.parametrize(("age", "expected_counts"), [(3, {FIRST: 1}), (4, {})])
def test_gradient_expires_during_a_pause(driver, age, expected_counts):
    driver.deliver_frame(FIRST, create_message(GRADIENT, driver.step, incarnation=INCARNATION))
    driver.advance_time(age / 2)
    driver.run_steps()
    assert driver.engine.checkpoint.gradient_counts == expected_counts


def test_gradient_for_another_incarnation_is_dropped(driver):
    driver.deliver_frame(FIRST, create_message(GRADIENT, driver.step, incarnation=1))
    driver.run_steps()
    assert driver.engine.checkpoint.gradient_counts == {}
    assert driver.exchange.drop_counts == {"gradient_other_incarnation": 1}

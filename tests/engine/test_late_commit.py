"""A replica's trainer renews its forecast while the next step waits for its commit."""

from tests.support.engine import START_WALL


def test_step_from_before_an_interval_does_not_restore_the_previous_origin(driver):
    interval_s = driver.engine.parameters.interval_s
    driver.advance_time(START_WALL + interval_s - 3 - driver.now.wall)
    driver.run_steps()
    driver.add_readings(START_WALL - 600, START_WALL)
    assert driver.begin_step()
    driver.advance_time(START_WALL + interval_s + 0.5 - driver.now.wall)
    renewed = driver.get_forecast()
    assert renewed.origin == START_WALL + interval_s
    driver.engine.confirm_steps(driver.now)
    driver.engine.publish_step()
    forecast = driver.get_forecast()
    assert forecast.step > renewed.step
    assert forecast.origin == renewed.origin

"""A forecast and an embedding that are computed during a post have only whole versions of it."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pytest

from splitcast.history.history import History
from splitcast.history.screened_readings import ScreenedReadings
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from tests.support import engine
from tests.support.engine import START_WALL, EngineDriver


def start_site():
    driver = EngineDriver(model=ModelConfig(low_count=0))
    driver.add_readings(START_WALL - 2 * 86400, START_WALL)
    return driver.start_serving()


def get_outputs(driver):
    """Return the tags, the values and the embeddings of the forecast that is valid now."""
    driver.engine.renew_inputs(driver.now)
    publication = driver.engine.publisher.refresh_publication(driver.now.monotonic, driver.now.wall)
    forecast, embeddings = publication.forecast, publication.inputs.encoding.embeddings
    assert embeddings.any()
    values = np.array([forecast.values, forecast.lower, forecast.upper, forecast.typical])
    return forecast.origin, forecast.latest_reading, values.tobytes(), embeddings.tobytes()


@contextmanager
def pause_post(monkeypatch, driver, owner, method_name, call_count=1):
    """Post the next minute on a thread, which waits after `call_count` calls of that method."""
    is_paused, is_resumed, method = (
        threading.Event(),
        threading.Event(),
        getattr(owner, method_name),
    )

    numbers = itertools.count(1)

    def call_and_wait(*arguments):
        result = method(*arguments)
        if (
            threading.current_thread() is not threading.main_thread()
            and next(numbers) == call_count
        ):
            is_paused.set()
            assert is_resumed.wait(60)
        return result

    monkeypatch.setattr(owner, method_name, call_and_wait)
    with ThreadPoolExecutor(1) as executor:
        post = executor.submit(driver.add_readings, START_WALL, START_WALL + 60)
        try:
            assert is_paused.wait(60)
            yield
        finally:
            is_resumed.set()
        post.result()


@pytest.mark.parametrize("pause", [("write_rows", 1), ("update_means", 2)])
def test_new_origin_during_a_post_gives_no_forecast_of_a_part_of_it(monkeypatch, pause):
    driver, reference = start_site(), start_site()
    whole_outputs = [get_outputs(reference)]
    for site in (driver, reference):
        site.advance_time(START_WALL + 66 - site.now.wall)
    whole_outputs.append(get_outputs(reference))
    reference.add_readings(START_WALL, START_WALL + 60)
    with pause_post(monkeypatch, driver, ScreenedReadings, *pause):
        assert get_outputs(driver) in whole_outputs
    assert get_outputs(driver) == get_outputs(reference)


def test_latest_reading_advances_once_all_blocks_have_a_post(monkeypatch):
    monkeypatch.setattr(
        engine, "History", lambda x, ids: SiteHistory(x, ids, partition=[ids[:3], ids[3:]])
    )
    driver = start_site()
    driver.advance_time(START_WALL + 61 - driver.now.wall)
    with pause_post(monkeypatch, driver, History, "add_readings"):
        assert driver.get_forecast().latest_reading == START_WALL - 60
    assert driver.get_forecast().latest_reading == START_WALL

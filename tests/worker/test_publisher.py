from functools import partial
from math import inf
from types import SimpleNamespace
from unittest.mock import MagicMock

import numpy as np
import pytest

from splitcast.engine import publisher as engine_publisher
from splitcast.engine.report import build_status
from splitcast.history.site_history import SiteHistory
from splitcast.ipc.shared_publication import PublicationReader
from splitcast.ipc.shared_record import SharedRecord
from splitcast.worker import publisher as publisher_module
from splitcast.worker.publisher import RecordPublisher
from splitcast.worker.step_loop import ReplicaPolicy
from tests.support import engine
from tests.support.engine import FIRST, EngineDriver


@pytest.mark.parametrize("stall_s", [3.0, 70.0])
def test_stall_while_the_status_is_built_does_not_extend_a_forecast(monkeypatch, stall_s):
    driver = EngineDriver().start_serving()
    driver.deliver_live_embedding(FIRST, driver.step)
    driver.run_steps()
    expiry_time = driver.engine.publisher.get_expiry_time()

    def build_late_status():
        driver.advance_time(stall_s)
        return build_status(driver.engine, driver.now)

    monkeypatch.setattr(publisher_module, "read_monotonic", lambda: driver.now.monotonic)
    monkeypatch.setattr(publisher_module, "time", SimpleNamespace(time=lambda: driver.now.wall))
    runtime = MagicMock(engine=driver.engine, network=SimpleNamespace(edges={}, bytes_sent=0))
    publication = RecordPublisher(SharedRecord(), runtime, build_late_status).publish_state()
    assert FIRST in publication.neighbor_steps
    assert publication.expiry_time == expiry_time < inf
    get_forecast, get_fallback = runtime.record_forecast.call_args.args
    assert get_fallback().origin == get_forecast().origin


@pytest.mark.parametrize("unloaded_count", [0, 1])
def test_new_engine_publishes_no_forecast_that_lacks_a_loaded_block(monkeypatch, unloaded_count):
    """Its first publication would replace a predecessor's complete forecast by null values."""
    monkeypatch.setattr(engine_publisher, "MAX_REFRESHED_BLOCK_COUNT", 1)
    monkeypatch.setattr(
        engine, "History", lambda x, ids: SiteHistory(x, ids, partition=[(key,) for key in ids])
    )
    driver, role = EngineDriver(), MagicMock(epoch=1)
    for block in driver.history.blocks[:unloaded_count]:
        block.is_loaded = False
    monkeypatch.setattr(publisher_module, "read_monotonic", lambda: driver.now.monotonic)
    monkeypatch.setattr(publisher_module, "time", SimpleNamespace(time=lambda: driver.now.wall))
    runtime = MagicMock(engine=driver.engine, network=SimpleNamespace(edges={}, bytes_sent=0))
    publisher = RecordPublisher(
        SharedRecord(), runtime, lambda: build_status(driver.engine, driver.now)
    )
    policy = ReplicaPolicy(runtime, MagicMock(), role, publisher, MagicMock())
    for _ in range(100):
        driver.run_steps()
        policy.share_publication(publisher.publish_state())
        if role.publish_forecast.called:
            break
    forecast = role.publish_forecast.call_args.args[1].decode_forecast(False)
    assert np.isnan(forecast.values).any(axis=1).sum() == unloaded_count


def test_new_worker_keeps_the_last_forecast_until_all_blocks_are_loaded(monkeypatch):
    monkeypatch.setattr(
        engine, "History", lambda x, ids: SiteHistory(x, ids, partition=[(key,) for key in ids])
    )
    record, driver = SharedRecord(), None
    monkeypatch.setattr(publisher_module, "read_monotonic", lambda: driver.now.monotonic)
    monkeypatch.setattr(publisher_module, "time", SimpleNamespace(time=lambda: driver.now.wall))
    for is_loaded in (True, False):
        driver = EngineDriver()
        driver.history.blocks[0].is_loaded = is_loaded
        driver.start_serving()
        runtime = MagicMock(engine=driver.engine, network=SimpleNamespace(edges={}, bytes_sent=0))
        build = partial(build_status, driver.engine, driver.now)
        RecordPublisher(record, runtime, build).publish_state()
        served = PublicationReader(record).get_publication().decode_forecast(False)
        assert not np.isnan(served.values).any()

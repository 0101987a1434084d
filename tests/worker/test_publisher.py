from math import inf
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from splitcast.engine.report import build_status
from splitcast.ipc.shared_record import SharedRecord
from splitcast.worker import publisher as publisher_module
from splitcast.worker.publisher import RecordPublisher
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

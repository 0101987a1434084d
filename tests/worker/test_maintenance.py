import signal
import time
from functools import partial
from itertools import count
from unittest.mock import MagicMock

import pytest

from splitcast.errors import ReplicaUnavailableError, StorageError
from splitcast.worker import maintenance


@pytest.mark.parametrize(
    ("error_type", "expected_codes"),
    [(ReplicaUnavailableError, []), (StorageError, ["reading_store_failed"])],
)
def test_retention_without_a_majority_is_no_failure_of_the_store(
    monkeypatch, error_type, expected_codes
):
    monkeypatch.setattr(maintenance, "RETENTION_PERIOD_S", 0)
    monkeypatch.setattr(maintenance, "run_operations", MagicMock(side_effect=error_type("failed")))
    backend = MagicMock(live_write_time=None)
    after_pass = MagicMock(side_effect=InterruptedError)
    passes = maintenance.Maintenance(backend, *(MagicMock() for _ in range(3)), after_pass)
    passes._pass_event.set()
    with pytest.raises(InterruptedError):
        passes.run_passes()
    assert maintenance.run_operations.called
    assert [problem.code for problem in passes.list_problems()] == expected_codes


@pytest.mark.parametrize(("write_age_s", "is_delayed"), [(0, True), (10, False), (None, False)])
def test_a_periodic_pass_waits_for_the_forecasts_of_a_post(monkeypatch, write_age_s, is_delayed):
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    monkeypatch.setattr(signal, "sigtimedwait", wait_for_signal := MagicMock(return_value=None))
    backend = MagicMock(live_write_time=None if write_age_s is None else 100.0 - write_age_s)
    backend.configuration.site_id = "s000"
    passes = maintenance.Maintenance(backend, *(MagicMock() for _ in range(4)))
    passes._wait_for_change(maintenance.MAX_PERIOD_S)
    delay_s = sum(call.args[1] for call in wait_for_signal.mock_calls) - maintenance.MAX_PERIOD_S
    assert 5 <= delay_s <= 10 if is_delayed else delay_s == 0


def test_first_retention_is_due_within_ten_minutes():
    passes = maintenance.Maintenance(*(MagicMock() for _ in range(5)))
    assert passes._retention_time - time.monotonic() <= 600


def test_pass_that_has_waited_does_not_postpone_the_next(monkeypatch):
    monkeypatch.setattr(
        maintenance, "pause_thread", pause := MagicMock(side_effect=InterruptedError)
    )
    monkeypatch.setattr(time, "monotonic", partial(next, count(0, 3600)))
    passes = maintenance.Maintenance(*(MagicMock() for _ in range(5)))
    passes._run_pass = MagicMock()
    passes._pass_event.set()
    with pytest.raises(InterruptedError):
        passes.run_passes()
    assert pause.call_args.args[0] < maintenance.MAX_PERIOD_S

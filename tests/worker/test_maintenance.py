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
    monkeypatch.setattr(maintenance, "watch_directory", MagicMock())
    monkeypatch.setattr(maintenance, "run_operations", MagicMock(side_effect=error_type("failed")))
    passes, failures = maintenance.Maintenance(*(MagicMock() for _ in range(4))), {}
    with pytest.raises(InterruptedError):
        passes.run_passes(failures, after_pass=MagicMock(side_effect=InterruptedError))
    assert maintenance.run_operations.called and list(failures) == expected_codes

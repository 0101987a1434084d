"""A file whose read has failed once is read again, although it has not changed since."""

import errno
from pathlib import Path
from unittest.mock import Mock, patch

from msgspec.structs import replace

from splitcast.server.configuration_loader import ConfigurationLoader
from splitcast.settings.annotations import ANNOTATIONS_FILE
from splitcast.settings.site_configuration import (
    get_configuration_version,
    load_site_configuration,
    write_settings,
)
from splitcast.worker.monitors.screening_monitor import ScreeningMonitor
from tests.support.cluster import create_two_site_region


def fail_reads():
    return patch.object(Path, "read_bytes", side_effect=OSError(errno.EIO, "I/O error"))


def test_rotated_token_applies_after_a_failed_read(tmp_path):
    directory = create_two_site_region(tmp_path) / "sites/a"
    loader = ConfigurationLoader(get_configuration_version(directory))
    running, tokens = load_site_configuration(directory), ("rotated-token-0123456789",)
    write_settings(directory, replace(running.settings, read_tokens=tokens))
    with fail_reads():
        assert "I/O error" in loader.load_changes(running).errors[0]
    result = loader.load_changes(running)
    assert (result.configuration.settings.read_tokens, result.errors) == (tokens, [])
    assert loader.load_changes(result.configuration) is None


def test_annotations_apply_after_a_failed_read(tmp_path):
    loader = Mock()
    monitor = ScreeningMonitor(tmp_path, Mock(), loader)
    (tmp_path / ANNOTATIONS_FILE).write_text("annotations = []")
    with fail_reads():
        monitor.apply_annotations()
    monitor.apply_annotations()
    loader.declare_annotations.assert_called_once_with(())

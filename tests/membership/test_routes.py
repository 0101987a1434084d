"""Which edges an operator is warned about, and how `site doctor` treats outbound-only ones."""

from pathlib import Path

import pytest

from splitcast.admin.diagnosis import diagnose_neighbor
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.worker.monitors.route_monitor import RouteMonitor
from tests.support.membership import MANIFEST, invoke, write_detectors


@pytest.fixture
def create_edge(tmp_path, monkeypatch):
    def create_edge(options_a, options_b):
        """Return the configuration of site a."""
        invoke(f"region init {MANIFEST} --time-zone UTC")
        for key, options in (("a", options_a), ("b", options_b)):
            invoke(f"site init {key} --site-id {key} --detectors {write_detectors(key)} {options}")
        invoke(f"region add {MANIFEST} a/card.toml b/card.toml")
        invoke(f"region connect {MANIFEST} a b")
        invoke(f"site join a {MANIFEST} --yes")
        return load_site_configuration(Path("a"))

    monkeypatch.chdir(tmp_path)
    return create_edge


@pytest.mark.parametrize(
    ("options_a", "options_b", "has_route"),
    [
        ("", "--outbound-only", True),
        ("--outbound-only", "", True),
        ("--outbound-only", "--outbound-only --relay relay.example.org", True),
        ("--outbound-only", "--outbound-only", False),
    ],
)
def test_edge_without_a_route_is_a_warning(create_edge, options_a, options_b, has_route):
    configuration = create_edge(options_a, options_b)
    problems = [(x.code, x.severity) for x in RouteMonitor().list_problems(configuration, {}, 0)]
    assert problems == ([] if has_route else [("neighbor_without_route", "warning")])
    assert diagnose_neighbor(configuration, None, "b").ok == has_route


def test_edge_that_never_connects_becomes_a_warning(create_edge):
    configuration, monitor = create_edge("", ""), RouteMonitor()
    errors = {"b": "connection attempt timed out"}
    for monotonic in (1000, 1299):
        assert not list(monitor.list_problems(configuration, errors, monotonic))
    [problem] = monitor.list_problems(configuration, errors, 1300)
    assert (problem.code, problem.severity) == ("neighbor_never_connected", "warning")
    assert "--outbound-only" in problem.remedy
    assert not list(monitor.list_problems(configuration, {}, 1301))

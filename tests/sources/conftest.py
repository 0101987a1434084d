import time
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest

from splitcast.ingest.samples.pull_settings import PullSettings
from splitcast.ingest.samples.source import Source
from splitcast.ingest.service import ReadingService
from splitcast.sources import directory_source, http_source, mqtt_source
from splitcast.sources.messages import SourceTask
from splitcast.sources.pulling import iterate_polls, merge_results
from splitcast.storage.readings.store import ReadingStore
from tests.support.payloads import list_values
from tests.support.readings import create_configuration, get_cells


class PullingSite:
    """Runs a source's polls in this process, one at a time, into a real store."""

    def __init__(self, directory, stack, parameters, detector_ids):
        self._configuration = create_configuration(parameters, detector_ids)
        interval_s, self._stack = self._configuration.manifest.parameters.interval_s, stack
        self.store = stack.enter_context(closing(ReadingStore(directory, interval_s)))
        self._service = ReadingService(self.store, self.store.apply_operation, None)
        self._polls = None

    def start_source(self, mapping=None, lane_column=None, lane_count=None, **settings):
        """A second call is a restart."""
        if self._polls:
            self._polls.close()
        settings = {"every": 60} | settings if "url" in settings else settings
        pull = PullSettings(**settings)
        source = Source(mapping=mapping, lane_column=lane_column, lane_count=lane_count, pull=pull)
        task = SourceTask("feed", source, self._configuration)
        polls = iterate_polls(task, lambda: self._service.find_source_position("feed"))
        self._polls = self._stack.enter_context(closing(polls))

    def run_poll(self, is_stored=True):
        poll = next(self._polls)
        if poll.results and is_stored:
            self._service.store_pull(merge_results(poll), "feed", poll.source_time, {})
        return poll

    def list_values(self):
        return list_values(self.store.read_blocks())

    def get_flows(self):
        return get_cells(*self.store.read_blocks())


@pytest.fixture
def delays(monkeypatch):
    """The sources' sleeps return at once, advance their clock, and are recorded here."""
    recorded = []
    clock = SimpleNamespace(
        time=time.time,
        time_ns=time.time_ns,
        sleep=recorded.append,
        monotonic=lambda: sum(recorded),
    )
    for module in (http_source, directory_source):
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(mqtt_source, "IDLE_POLL_S", 0.05)
    return recorded


@pytest.fixture
def create_site(tmp_path, delays):
    with ExitStack() as stack:
        yield lambda parameters=None, detector_ids="ab": PullingSite(
            tmp_path / "state", stack, parameters, detector_ids
        )


@pytest.fixture
def site(create_site):
    return create_site()

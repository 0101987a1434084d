import secrets
import time
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest

from splitcast.ingest.samples.pull_settings import PullSettings
from splitcast.ingest.samples.source import Source
from splitcast.ingest.service import ReadingService
from splitcast.sources import (
    catch_up,
    directory_index,
    directory_source,
    held_documents,
    http_source,
    mqtt_source,
    mqtt_subscription,
    table_refresh,
)
from splitcast.sources.messages import SourceTask
from splitcast.sources.pulling import create_poll_message, create_session_message, iterate_polls
from splitcast.storage.backup.restoration import Restoration
from splitcast.storage.readings.changes import plan_post
from splitcast.storage.readings.store import ReadingStore
from tests.support.payloads import list_values
from tests.support.readings import START, create_block, create_configuration, get_cells


class PullingSite:
    """Runs a source's polls in this process, one at a time, into a real store."""

    def __init__(self, directory, stack, parameters, detector_ids):
        self._configuration = create_configuration(parameters, detector_ids)
        self._directory, self._stack = directory, stack
        self.replace_store()
        self._polls = None

    def start_source(self, mapping=None, lane_column=None, lane_count=None, **settings):
        """A second call is a restart."""
        if self._polls:
            self._polls.close()
        settings = {"every": 60} | settings if "url" in settings else settings
        pull = PullSettings(**settings)
        source = Source(mapping=mapping, lane_column=lane_column, lane_count=lane_count, pull=pull)
        task = SourceTask("feed", source, self._configuration)
        self._task, self.session = task, secrets.token_hex(8)
        self.store_message(create_session_message(task, self.session))
        polls = iterate_polls(task, self.service.read_saved_source("feed"))
        self._polls = self._stack.enter_context(closing(polls))

    def run_poll(self, is_stored=True):
        poll = next(self._polls)
        if is_stored and (message := self.create_message(poll)):
            assert not self.store_message(message).is_conflict
        return poll

    def run_polls(self, condition):
        """Return the poll after which `condition` holds for it."""
        deadline = time.monotonic() + 60
        while not condition(poll := self.run_poll()):
            assert time.monotonic() < deadline, (poll.errors, self.get_flows())
        return poll

    def wait_for_flows(self, flows):
        return self.run_polls(lambda _: flows.items() <= self.get_flows().items())

    def correct_flow(self, minute, flow, detector_id="a"):
        self.store.apply_operation(plan_post(create_block([minute], detector_id, flow=flow)))

    def copy_store(self):
        """Return a backup of the store."""
        backup = self._open_store()
        Restoration(backup, self.store, {}, 0).fill_gaps(backup.apply_operation, "backup")
        return backup

    def replace_store(self, store=None):
        self.store = store or self._open_store()
        self.service = ReadingService(self.store, self.store.apply_operation, None)

    def restore_store(self, backup):
        Restoration(self.store, backup, {}, 0).fill_gaps(self.store.apply_operation, "restore")

    def _open_store(self):
        interval_s = self._configuration.manifest.parameters.interval_s
        store = ReadingStore(self._directory / secrets.token_hex(4), interval_s)
        return self._stack.enter_context(closing(store))

    def create_message(self, poll):
        return create_poll_message(self._task, self.session, poll)

    def store_message(self, message):
        return self.service.store_pull(message.submission, message.pull)

    def list_values(self):
        return list_values(self.store.read_blocks())

    def get_flows(self):
        return get_cells(*self.store.read_blocks())


@pytest.fixture
def delays(monkeypatch):
    """The sources' sleeps return at once, advance their clock, and are recorded here."""
    recorded = []
    clock = SimpleNamespace(
        time=lambda: time.time(),
        sleep=recorded.append,
        process_time=lambda: 0,
        perf_counter=time.perf_counter,
        monotonic=lambda: sum(recorded),
    )
    for module in (
        http_source,
        catch_up,
        table_refresh,
        held_documents,
        directory_source,
        directory_index,
    ):
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(mqtt_source, "IDLE_POLL_S", 0.05)
    monkeypatch.setattr(table_refresh, "FETCH_WAIT_S", 30)
    return recorded


@pytest.fixture
def small_window(monkeypatch):
    """That of Mosquitto for MQTT 3.1.1, so that its queue overflows after 1,020 messages."""
    monkeypatch.setattr(mqtt_subscription, "RECEIVE_MAXIMUM", 20)


@pytest.fixture
def wall_clock(monkeypatch):
    """The wall clock stands at `now`, which begins two hours after START."""
    clock = SimpleNamespace(now=START + 7200)
    monkeypatch.setattr(time, "time", lambda: clock.now)
    monkeypatch.setattr(time, "time_ns", lambda: clock.now * 10**9)
    return clock


@pytest.fixture
def create_site(tmp_path, delays):
    with ExitStack() as stack:
        yield lambda parameters=None, detector_ids="ab": PullingSite(
            tmp_path / "state", stack, parameters, detector_ids
        )


@pytest.fixture
def site(create_site):
    return create_site()

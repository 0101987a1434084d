"""Feeds whose rows arrive one at a time, with a spacing that may contradict the interval."""

import errno
import io
import random
from contextlib import closing
from unittest.mock import Mock

import numpy as np
import pytest

from splitcast.errors import StorageError
from splitcast.history.site_history import SiteHistory
from splitcast.ingest.request import parse_readings_request
from splitcast.ingest.samples.posted_rows import PostedRows
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.annotations import decode_annotations, remove_annotation
from splitcast.storage.readings.post_writer import PostWriter
from splitcast.storage.readings.posts import split_contents
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.history_loader import HistoryLoader
from splitcast.worker.period_guard import PeriodGuard, list_period_problems
from tests.support.readings import START, create_configuration, create_parameters, get_cells

PARAMETERS = create_parameters(history_days=1)
DETECTOR_IDS = ("a", "b")


class Site:
    """One store and one history, with a guard for each replica. Posts go to them in turn."""

    def __init__(self, store):
        self.store, self.content, self.post_count = store, b"", 0
        self.loader = HistoryLoader(store, SiteHistory(PARAMETERS, DETECTOR_IDS))
        self.writer = PostWriter(store.apply_operation, 60)
        self.start_guards(1)

    def start_guards(self, replica_count):
        arguments = (
            lambda: self.loader.history,
            lambda start, end: self.store.read_blocks(start, end=end),
            self.update_annotations,
        )
        self.guards = [PeriodGuard(*arguments) for _ in range(replica_count)]

    def update_annotations(self, transform):
        self.content = transform(self.content)
        self.loader.history.set_annotations(decode_annotations(self.content))

    def post_rows(self, seconds, detector_id="a", flow=10, **query):
        """Post a request for each of `seconds` after START. Return the accepted ones."""
        accepted, configuration = [], create_configuration(PARAMETERS)
        for item in seconds:
            body = f"timestamp,detector_id,flow\n{START + item},{detector_id},{flow}\n".encode()
            now, self.post_count = START + item + 3600, self.post_count + 1
            readings = parse_readings_request(io.BytesIO(body), "", query, configuration, now)
            guard = self.guards[self.post_count % len(self.guards)]
            guard.observe_post(readings.posted_rows, DETECTOR_IDS, now)
            contents = list(split_contents(readings.load_contents(), 60))
            self.writer.store_post(contents, "", self.post_count)
            self.loader.load_changes()
            self.loader.update_blocks()
            accepted += [item] * readings.accepted_count
        return accepted

    def list_used(self, column=0):
        """Return the seconds after START of the readings that the history has."""
        rows = range(START // 60, START // 60 + 1440)
        return (60 * np.flatnonzero(self.loader.history.find_readings(rows, column))).tolist()

    def list_stored(self):
        cells = get_cells(*self.store.read_blocks())
        return {round(60 * minute): flow for (minute, key), flow in cells.items() if key == "a"}

    def list_severities(self):
        return [problem.severity for problem in list_period_problems(self.loader.history)]


@pytest.fixture
def site(tmp_path):
    with closing(ReadingStore(tmp_path, 60)) as store:
        yield Site(store)


@pytest.mark.parametrize("replica_count", [1, 2, 3])
@pytest.mark.parametrize("period_s", [10, 20, 30, 120, 300, 900])
def test_other_period_is_stored_but_unused_until_it_is_stated(site, period_s, replica_count):
    site.start_guards(replica_count)
    whole, end = list(range(0, 600, 60)), 1800 + 60 * period_s
    site.post_rows(whole)
    site.post_rows(whole, "b")
    accepted = site.post_rows(range(1800, end, period_s))
    stored = dict.fromkeys(whole + accepted, 10)
    assert accepted == [item for item in range(1800, end, period_s) if item % 60 == 0]
    assert site.list_stored() == stored
    assert site.list_used() in (whole, whole[:-1])  # the last one may fit the coarser spacing
    assert (site.list_used(1), site.list_severities()) == (whole, ["warning"])

    site.start_guards(replica_count)
    site.post_rows(range(end, end + 1800, period_s), flow=period_s, source_interval=str(period_s))
    stated = dict.fromkeys(range(end, end + 1800, 60), 60)
    assert site.list_stored() == stored | stated
    assert [item for item in site.list_used() if item >= 600] == list(stated)
    assert site.list_severities() == ["info"]


@pytest.mark.parametrize("seed", range(6))
def test_what_a_post_stores_does_not_depend_on_earlier_posts(site, seed):
    generator, start, expected = random.Random(seed), 0, {}
    for _ in range(5):
        period_s, flow = generator.choice([20, 30, 60, 120, 300]), generator.randint(0, 50)
        seconds = range(start, start + period_s * generator.randint(1, 30), period_s)
        aligned = [item for item in seconds if item % 60 == 0]
        assert site.post_rows(seconds, flow=flow) == aligned
        expected |= dict.fromkeys(aligned, flow)
        assert site.list_stored() == expected
        start = seconds[-1] // 60 * 60 + 60


@pytest.mark.parametrize(("seed", "missing_share"), list(enumerate([0, 0.1, 0.5, 0.5, 0.8])))
def test_clean_feed_with_gaps_late_rows_and_corrections_is_used(site, seed, missing_share):
    generator = random.Random(seed)
    site.start_guards(generator.choice([1, 2, 5]))
    seconds = [60 * minute for minute in range(400) if generator.random() >= missing_share]
    strays = [item + 30 for item in seconds if generator.random() < 0.02]
    site.post_rows(sorted(seconds + strays, key=lambda x: x + generator.choice([0, 0, 0, 900])))
    site.post_rows(seconds[::5], flow=7)
    assert (site.content, site.list_used()) == (b"", seconds)


def test_evenly_spaced_corrections_are_used(site):
    site.post_rows(seconds := range(0, 7200, 60))
    site.post_rows(range(0, 7200, 300), flow=7)
    assert (site.content, site.list_used()) == (b"", list(seconds))


def test_sampled_feed_that_states_its_period_is_used(site):
    site.post_rows(seconds := range(0, 7200, 300), source_interval="60")
    site.post_rows([6900], flow=7)
    assert (site.content, site.list_used()) == (b"", list(seconds))


@pytest.mark.parametrize("offsets", [(30,), (0, 1, 59)])
def test_feed_with_a_wrong_clock_hides_no_reading(site, offsets):
    site.post_rows(60 * minute + offset for minute in range(30) for offset in offsets)
    assert site.content == b""


def test_late_rows_that_fill_the_gaps_bring_the_readings_back(site):
    site.post_rows(range(0, 3600, 120))
    assert (site.list_used(), site.list_severities()) == ([], ["warning"])
    site.post_rows([*range(60, 3600, 120), 3600])
    assert (site.list_used(), site.list_severities()) == (list(range(0, 3660, 60)), [])


def test_feed_that_returns_to_whole_intervals_is_used_from_then_on(site):
    site.post_rows([*range(0, 3600, 300), *range(3600, 4200, 60)])
    assert (site.list_used(), site.list_severities()) == (list(range(3600, 4200, 60)), ["info"])


def test_removal_of_the_annotation_brings_the_readings_back(site):
    site.post_rows(range(0, 900, 30))
    (annotation,) = decode_annotations(site.content)
    site.update_annotations(lambda content: remove_annotation(content, annotation.id))
    site.post_rows([900])
    assert (site.list_used(), site.list_severities()) == (list(range(0, 960, 60)), [])


def test_stated_period_ends_the_span_of_its_own_detectors_only(site):
    for detector_id in DETECTOR_IDS:
        site.post_rows(range(0, 900, 30), detector_id)
    site.post_rows([900], source_interval="60")
    site.post_rows([900], "b")
    assert (site.list_used(), site.list_used(1), site.list_severities()) == ([900], [], ["warning"])


@pytest.mark.parametrize("period_s", [30, 300])
def test_backfill_with_another_period_leaves_the_live_feed_in_use(site, period_s):
    site.post_rows(live := range(7200, 14400, 60))
    site.post_rows(range(0, 7200, period_s))
    site.post_rows([14400])
    assert (site.list_used(), site.list_severities()) == ([*live, 14400], ["info"])


def test_rows_before_a_stated_period_do_not_count_against_a_later_bad_row(site):
    site.post_rows(range(0, 420, 30))
    site.post_rows(range(420, 3600, 30), source_interval="30")
    site.post_rows([3630])
    assert site.content == b""


@pytest.mark.parametrize("period_s", [30, 300])
def test_backfill_of_a_recent_outage_omits_no_later_reading(site, period_s):
    site.post_rows(live := [10860, 10920])
    site.post_rows(range(0, 10800, period_s))
    site.post_rows(later := range(10980, 11400, 60))
    assert site.list_used() == [*live, *later]


def test_first_row_of_a_clean_feed_omits_no_reading_with_a_stated_period(site):
    site.post_rows(sampled := range(0, 7200, 300), source_interval="60")
    site.start_guards(1)
    site.post_rows(live := range(7200, 7800, 60))
    assert (site.content, site.list_used()) == (b"", [*sampled, *live])


@pytest.mark.parametrize("period_s", [30, 300])
def test_other_period_is_unused_if_the_annotations_cannot_be_written(site, period_s):
    def fail_update(transform):
        raise StorageError("cannot write annotations.toml") from OSError(errno.EROFS, "read-only")

    site.update_annotations = fail_update
    site.start_guards(1)
    site.post_rows(range(0, 3600, period_s))
    assert (site.list_used(), site.list_severities()) == ([], ["warning"])
    site.post_rows([3600], source_interval="60")
    assert (site.list_used(), site.list_severities()) == ([3600], ["info"])


def test_dead_and_sparse_detectors_are_not_searched_one_by_one(monkeypatch):
    detector_ids, generator = tuple(map(str, range(3000))), np.random.default_rng(0)
    flows = np.where(generator.random((120, 3000)) < 0.5, 5, np.nan).astype(np.float32)
    flows[60:, ::3] = np.nan
    history = SiteHistory(PARAMETERS, detector_ids)
    history.add_readings(ReadingBlock(START + 60 * np.arange(120), detector_ids, {"flow": flows}))
    monkeypatch.setattr(history, "find_readings", reader := Mock(wraps=history.find_readings))
    guard = PeriodGuard(lambda: history, None, None)
    for time in [START + 7200, *range(START + 7230, START + 7830, 60)]:
        rows = PostedRows([np.array([np.arange(3000), np.full(3000, time)])])
        guard.observe_post(rows, detector_ids, time)
    assert reader.call_count < 100

"""What screening keeps, and what it recomputes, when a history is rebuilt from a snapshot."""

from datetime import UTC, datetime

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from splitcast.history.annotation_request import AnnotationRequest, plan_annotation
from splitcast.history.history import History
from splitcast.history.screening.snapshot import decode_snapshots
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.annotations import Annotation
from tests.history.support import DAY_S, MONDAY, create_parameters

INTERVAL_S, DAY_ROWS = 900, 96
IDS = tuple(f"d{index}" for index in range(14))


class Site:
    """Stored readings, the history of a running site, and its newest snapshot."""

    def __init__(self, day_count, history_days):
        self.times = np.arange(MONDAY, MONDAY + day_count * DAY_S, INTERVAL_S)
        generator, shape = np.random.default_rng(0), (len(self.times), len(IDS))
        rates = 300 - 200 * np.cos(2 * np.pi * self.times[:, None] / DAY_S)
        self.source = np.float32([generator.poisson(rates, shape), generator.normal(90, 2, shape)])
        self.stored = np.full_like(self.source, np.nan)  # [flow and speed, row, detector]
        self.ids, self.history_days, self.annotations, self.snapshot = IDS, history_days, [], None
        self.history = self.load_history(None)

    def create_block(self, rows):
        values = dict(zip(("flow", "speed"), self.stored[:, rows], strict=True))
        return ReadingBlock(self.times[rows], IDS, values)

    def post_rows(self, start, stop):
        self.stored[:, start:stop] = self.source[:, start:stop]
        self.history.add_readings(self.create_block(slice(start, stop)))
        self.snapshot = self.history.export_snapshot() or self.snapshot

    def load_history(self, snapshot):
        parameters = create_parameters(interval_s=INTERVAL_S, history_days=self.history_days)
        history = History(parameters, self.ids)
        if snapshot:
            history.import_snapshot(snapshot)
        history.set_annotations(self.annotations)
        last_row = np.flatnonzero((self.stored >= 0).any(axis=(0, 2))).max(initial=0)
        start = max(last_row - (self.history_days + 1) * DAY_ROWS, 0)
        history.add_readings(self.create_block(slice(start, None)))
        return history

    def rebuild_history(self):
        self.history = self.load_history(self.snapshot)
        self.snapshot = self.history.export_snapshot() or self.snapshot

    def get_flags(self):
        return self.history.get_detector_flags(self.history.latest_timestamp + INTERVAL_S)


@pytest.mark.parametrize("seed", range(8))
def test_site_with_a_random_past_equals_a_new_site_with_the_same_readings(seed):
    generator, site = np.random.default_rng(seed), Site(10, 14)
    site.post_rows(7 * DAY_ROWS, 9 * DAY_ROWS)
    site.stored[:, :DAY_ROWS] = site.source[:, :DAY_ROWS]
    site.rebuild_history()
    assert site.history.get_observed_days() == 3
    for _ in range(25):
        start = generator.integers(len(site.times) - 1)
        stop = min(start + generator.choice([3, 20, 250]), len(site.times) - 1)
        columns = slice(generator.choice([1, 5, len(IDS)]))
        if generator.random() < 0.4:
            factor = generator.choice([0, 1 / 3, 1.609, 4, 30])
            site.source[generator.integers(2), start:stop, columns] *= factor
            np.minimum(site.source[1], 200, out=site.source[1])
        match action := generator.choice(["post", "post", "import", "delete", "annotate", "ids"]):
            case "post":
                site.post_rows(start, stop)
            case "import":
                site.stored[:, start:stop] = site.source[:, start:stop]
            case "delete":
                site.stored[:, start:stop, columns] = np.nan
            case "annotate":
                kind = str(generator.choice(["confirmed_level", "closure", "event"]))
                first, last = (datetime.fromtimestamp(site.times[x], UTC) for x in (start, stop))
                item = Annotation(id="", kind=kind, detectors=IDS[columns], start=first, end=last)
                site.annotations = [*site.annotations[-2:], item]
                site.history.set_annotations(site.annotations)
            case "ids":
                site.ids = tuple(generator.permutation(IDS)[:12].tolist())
        if action not in ("post", "annotate"):
            site.rebuild_history()
        expected = site.load_history(None)
        for quantity in ("flow", "speed"):
            assert_array_equal(
                *(x.read_means(site.times, quantity) for x in (site.history, expected))
            )
        if expected.latest_timestamp:
            origin = expected.latest_timestamp + INTERVAL_S
            assert site.get_flags() == expected.get_detector_flags(origin)


@pytest.mark.parametrize(
    ("quantity", "columns", "factor"),
    [(0, slice(None), 4), (0, slice(2), 12), (1, slice(None), 1.6)],
)
@pytest.mark.parametrize(
    "change", ["repost", "delete_oldest", "delete_newest", "detectors", "longer", "shorter"]
)
def test_wrong_unit_that_fills_the_window_stays_masked(change, quantity, columns, factor):
    site = Site(24, 5)
    site.source[quantity, 9 * DAY_ROWS :, columns] *= factor
    site.post_rows(0, 23 * DAY_ROWS + 50)
    match change:
        case "repost":
            site.post_rows(18 * DAY_ROWS + 55, 18 * DAY_ROWS + 56)
        case "delete_oldest":
            site.stored[:, : 20 * DAY_ROWS] = np.nan
        case "delete_newest":
            site.stored[:, 21 * DAY_ROWS + 50 :] = np.nan
        case "detectors":
            site.ids = ("new", *IDS[:-1])
        case "longer" | "shorter":
            site.history_days = 9 if change == "longer" else 2
    for _ in range(2):
        site.rebuild_history()
        assert {*site.get_flags()["implausible"]} - {"new"} == {*IDS[columns]} & {*site.ids}


@pytest.mark.parametrize(("quantity", "factor"), [(0, 1 / 15), (1, 1 / 1.609)])
@pytest.mark.parametrize("change", ["delete", "import", "post"])
def test_wrong_history_is_forgotten_with_its_readings(change, quantity, factor):
    site, stop = Site(15, 5), 12 * DAY_ROWS
    correct = site.source.copy()
    site.source[quantity, :stop] *= factor
    site.post_rows(0, 14 * DAY_ROWS + 50)
    assert "implausible" in site.get_flags()
    site.source = correct
    if change == "post":
        for row in range(8 * DAY_ROWS, stop, 16):
            site.post_rows(row, row + 16)
    else:
        site.stored[:, :stop] = np.nan if change == "delete" else correct[:, :stop]
        site.rebuild_history()
    assert site.get_flags() == {"undecided": list(IDS)}  # only a confirmation renews the envelope
    assert not site.history.get_health(site.history.latest_timestamp).disruptions
    for name in ("flow", "speed"):
        assert (site.history.read_means(site.times[stop + 1 : 14 * DAY_ROWS], name) > 0).all()
    annotation, _ = plan_annotation(AnnotationRequest(kind="confirmed_level"), site.history)
    site.history.set_annotations([annotation])
    assert site.get_flags() == {}


def test_shift_in_the_first_hour_of_the_window_is_no_replaced_history():
    site = Site(15, 5)
    site.source[:, 8 * DAY_ROWS : 9 * DAY_ROWS] = np.nan
    site.source[0, 9 * DAY_ROWS + 1 :] //= 7
    site.post_rows(0, 14 * DAY_ROWS)
    site.post_rows(13 * DAY_ROWS, 13 * DAY_ROWS + 1)
    assert site.get_flags()["undecided"] == list(IDS)


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_accepted_rise_of_constant_multiples_outlasts_screening_the_window_again(is_rebuilt):
    site, change = Site(20, 8), 9 * DAY_ROWS + 20
    site.source[0, change:] = np.rint(2.3 * site.source[0, change:])
    site.source[0] *= 4
    site.post_rows(0, 17 * DAY_ROWS + 90)
    start, end = (datetime.fromtimestamp(site.times[x], UTC) for x in (0, 1))
    site.annotations = [Annotation(id="", kind="event", detectors=IDS[:1], start=start, end=end)]
    site.history.set_annotations(site.annotations)
    if is_rebuilt:
        site.rebuild_history()
    assert site.get_flags() == {"undecided": list(IDS)}  # by the envelope
    assert not site.history.get_health(site.history.latest_timestamp).disruptions
    assert (site.history.read_means(site.times[12 * DAY_ROWS : 17 * DAY_ROWS]) > 0).all()


def test_constant_multiples_stay_learned_when_estimates_become_the_oldest_day():
    site = Site(14, 8)
    site.source[0, 13 * DAY_ROWS + 10 :] = np.rint(2.3 * site.source[0, 13 * DAY_ROWS + 10 :])
    site.source[0] *= 4
    site.source[0, 4 * DAY_ROWS : 6 * DAY_ROWS] += 1
    site.post_rows(0, 13 * DAY_ROWS + 20)
    assert site.get_flags() == {"undecided": list(IDS)}


def test_masked_multiples_are_not_learned_from_the_partial_oldest_day():
    site = Site(21, 8)
    hours = np.arange(len(site.times))[:, None] / 4 - (12 * 24 + 10)
    shares = np.where(hours < 0, 1, np.minimum(0.3 + 0.15 * hours, 1))
    site.source[0] = np.rint(site.source[0] * shares)
    site.source[0, 9 * DAY_ROWS :] *= 4
    site.post_rows(0, 20 * DAY_ROWS + 12)
    site.rebuild_history()
    start, end = (datetime.fromtimestamp(site.times[x], UTC) for x in (0, 1))
    event = Annotation(id="", kind="event", detectors=IDS[:1], start=start, end=end)
    site.history.set_annotations([event])
    assert site.get_flags().get("implausible") == list(IDS)
    checkpoints = decode_snapshots([site.history.export_snapshot()], IDS).checkpoints
    assert {state.learned_factors for state in checkpoints.values()} == {()}

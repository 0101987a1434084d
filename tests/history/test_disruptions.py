"""What two neighboring sites serve during and after a disruption, with the pretrained model."""

from datetime import UTC, datetime
from itertools import pairwise

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitcast.history.annotation_request import AnnotationRequest, plan_annotation
from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.region.manifest import Link, Manifest, SiteEntry
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.annotations import Annotation
from tests.history.support import DAY_S, HOUR_S, NOON, create_parameters

DETECTOR_COUNT = 15
EVERY_DETECTOR = slice(None)


class Site:
    """8 days of Poisson counts, and speeds near 100, on one road."""

    def __init__(self, manifest, site_id, start, mean):
        self.ids = manifest.sites[site_id].detectors
        self.history = History(manifest.parameters, self.ids, manifest.links)
        self.forecaster = SiteModel(manifest, site_id, ModelConfig()).create_forecaster()
        self.interval_s, self.mean, self.seed = manifest.parameters.interval_s, mean, ord(site_id)
        self.now, self.annotations = start - 8 * DAY_S, []
        self.feed(8 * DAY_S)

    def generate_readings(self, duration_s, columns=EVERY_DETECTOR, surge=0, **factors):
        """Vehicles are thinned or added by the factor of flow; `unit` multiplies their count."""
        times = np.arange(self.now, self.now + duration_s, self.interval_s)
        generator = np.random.default_rng([self.seed, self.now])
        rates = self.mean * self.interval_s / 60 * (1 - 0.9 * np.cos(2 * np.pi * times / DAY_S))
        rates = rates[:, None].repeat(DETECTOR_COUNT, axis=1)
        values = {"speed": generator.normal(100, 2, rates.shape)}
        values["occupancy"] = rates / self.interval_s / 10
        rates[:, columns] = rates[:, columns] * factors.pop("flow", 1) + surge
        values["flow"] = generator.poisson(rates) * float(factors.pop("unit", 1))
        for quantity, factor in factors.items():
            values[quantity][:, columns] *= factor
        return ReadingBlock(times, self.ids, {x: y.astype(np.float32) for x, y in values.items()})

    def feed(self, duration_s, **change):
        self.history.add_readings(self.generate_readings(duration_s, **change))
        self.now += duration_s

    def declare(self, kind, columns, start, end):
        start, end = (datetime.fromtimestamp(time, UTC) for time in (start, end))
        annotation = Annotation(id="", kind=kind, detectors=self.ids[columns], start=start, end=end)
        self.annotations.append(annotation)
        self.history.set_annotations(self.annotations)

    def generate_labels(self, quantity, **change):
        """Return [D]: the readings that the 15-minute forecast would be scored against."""
        values = self.generate_readings(900, **change).values[quantity]
        return values[-self.history.grid.rows_per_bin :].mean(axis=0)


class Region:
    def __init__(self, target="flow", interval_s=300, start=NOON, mean=24):
        ids = {name: tuple(f"{name}{i}" for i in range(DETECTOR_COUNT)) for name in "ab"}
        manifest = Manifest(
            parameters=create_parameters(interval_s=interval_s, history_days=14, target=target),
            sites={x: SiteEntry(detectors=ids[x], neighbors=(y,)) for x, y in ("ab", "ba")},
            links=tuple(Link(*pair, 500.0) for pair in pairwise(ids["a"] + ids["b"])),
        )
        self.site, self.neighbor = (Site(manifest, name, start, mean) for name in "ab")
        self.response_s = max(900, 2 * interval_s)

    def feed(self, duration_s, is_shared=True, **change):
        self.site.feed(duration_s, **change)
        self.neighbor.feed(duration_s, **(change if is_shared else {}))

    def predict(self, uses_neighbor=True):
        own, other = (
            x.forecaster.encode_live(x.history, x.now) for x in (self.site, self.neighbor)
        )
        return self.site.forecaster.predict(own, other.embeddings, np.array([uses_neighbor]))

    def measure_phase(self, quantity, columns=EVERY_DETECTOR, is_shared=True, **change):
        """Feed a phase. Return the mean 15-minute error, the coverage and the last flags."""
        errors, coverages = [], []
        for duration_s in (self.response_s, 900, 900, 900):
            self.feed(duration_s, is_shared, columns=columns, **change)
            served = self.predict()
            assert {x.dtype.name for x in (served.values, served.lower, served.speed)} == {
                "float32"
            }
            labels = self.site.generate_labels(quantity, columns=columns, **change)
            is_target = quantity == self.site.history.parameters.target
            errors.append(((served.values if is_target else served.speed)[:, 0] - labels)[columns])
            coverages.append(
                ((served.lower[:, 0] <= labels) & (labels <= served.upper[:, 0]))[columns]
            )
        return np.abs(np.mean(errors, axis=1)).max(), np.mean(coverages), served.detector_flags


@pytest.mark.parametrize(
    ("target", "quantity", "factor", "interval_s"),
    [
        ("flow", "flow", 0.1, 60),
        ("flow", "flow", 0.2, 300),
        ("flow", "flow", 0.4, 900),
        ("speed", "speed", 0.4, 60),
        ("speed", "speed", 0.7, 300),
        ("flow", "speed", 0.6, 300),
    ],
)
def test_shared_drop_and_its_end_are_followed(target, quantity, factor, interval_s):
    region = Region(target, interval_s)
    change = (1 - factor) * region.site.generate_labels(quantity).mean()
    for phase in ({quantity: factor}, {}):
        error, coverage, flags = region.measure_phase(quantity, **phase)
        assert error < change / 4
        if quantity == target:
            assert coverage >= 0.7
            assert flags == ({"disrupted": list(region.site.ids)} if phase else {})


@pytest.mark.parametrize("change", [{"flow": 0.2}, {"flow": 2}, {"speed": 0.6}])
def test_shift_is_no_label_and_leaves_the_history(change):
    site, (quantity,) = Region().site, change
    site.feed(2 * HOUR_S, **change)
    end_times = NOON + np.array([0, 300, 2 * HOUR_S])
    assert not np.isnan(site.history.read_means(end_times, quantity)).any()
    assert site.history.find_unlearned_bins(end_times).all(axis=1).tolist() == [False, True, True]
    site.feed(300)
    is_hidden = np.isnan(site.history.read_means(end_times, quantity))
    assert is_hidden.all(axis=1).tolist() == [False, True, True]
    assert not np.isnan(site.history.read_actuals(end_times)).any()


@pytest.mark.parametrize(("quantity", "factor"), [("flow", 0.2), ("speed", 0.6)])
def test_lone_drop_is_undecided_and_its_interval_includes_both_levels(quantity, factor):
    region = Region(quantity)
    _, coverage, flags = region.measure_phase(quantity, is_shared=False, **{quantity: factor})
    assert (coverage >= 0.7, flags) == (True, {"undecided": list(region.site.ids)})
    usual = region.site.generate_labels(quantity).mean()
    assert region.predict().upper[:, 0].mean() == pytest.approx(usual, rel=0.1)


def test_neighbor_or_occupancy_decides_a_drop():
    shared, lone = Region(), Region()
    shared.feed(900, flow=0.2)
    lone.feed(900, is_shared=False, flow=0.2, occupancy=0.2)
    for served in (shared.predict(), lone.predict()):
        assert list(served.detector_flags) == ["disrupted"]
        assert (served.upper < 2 * served.values).all()
    assert list(shared.predict(uses_neighbor=False).detector_flags) == ["undecided"]


def test_doubling_at_one_site_is_flagged():
    region = Region()
    region.feed(900, is_shared=False, unit=2)
    assert region.predict().detector_flags == {"undecided": list(region.site.ids)}


@pytest.mark.parametrize(
    ("columns", "change", "size"),
    [(slice(6), {"surge": 1000}, 1000), (slice(3), {"flow": 0.05}, 200)]
    + [(EVERY_DETECTOR, {"flow": factor}, 200) for factor in (0.2, 4)],
)
def test_declared_event_is_followed_and_not_masked(columns, change, size):
    region = Region()
    region.site.declare("event", columns, NOON, NOON + 3 * HOUR_S)
    error, coverage, flags = region.measure_phase("flow", columns, is_shared=False, **change)
    assert (error < size / 4, coverage >= 0.7) == (True, True)
    assert flags.keys() <= {"planned", "disrupted"}
    assert not np.isnan(region.site.history.read_means(NOON + np.arange(300, HOUR_S, 300))).any()


def test_wrong_unit_in_a_declared_event_is_masked():
    region = Region()
    region.site.declare("event", EVERY_DETECTOR, NOON, NOON + HOUR_S)
    region.feed(300, is_shared=False, unit=12)
    assert region.predict().detector_flags["implausible"] == list(region.site.ids)


@pytest.mark.parametrize("hour", range(-2, 4))
def test_vehicles_per_hour_are_masked_at_night(hour):
    site = Region(interval_s=900, start=NOON + (12 + hour) * HOUR_S, mean=2).site
    start = site.now
    site.feed(6 * HOUR_S, unit=4)
    assert site.history.get_detector_flags(site.now) == {"implausible": list(site.ids)}
    assert np.isnan(site.history.read_means(np.arange(start + 900, site.now, 900))).all()


def test_surge_that_occupancy_confirms_is_followed():
    region = Region(start=NOON + 15 * HOUR_S)
    _, coverage, flags = region.measure_phase("flow", is_shared=False, flow=4, occupancy=4)
    assert (coverage >= 0.7, list(flags)) == (True, ["undecided", "disrupted"])


def test_speed_in_a_wrong_unit_is_masked_beside_a_usable_flow():
    region = Region()
    region.feed(HOUR_S, is_shared=False, speed=1.609)
    served, history = region.predict(), region.site.history
    assert served.detector_flags == {"implausible": list(region.site.ids)}
    assert_allclose(served.speed, 100, rtol=0.05)
    factors = history.get_screening_report(region.site.now).scale_factors
    assert factors == {"speed": pytest.approx(1.609, rel=0.05)}
    assert not np.isnan(history.read_means(np.array([region.site.now]))).any()


def test_gradual_drop_closes_no_road():
    site = Region().site
    for factor in [*np.geomspace(1, 0.12, 24), 0.12]:
        site.feed(300, flow=factor)
    readings = site.generate_readings(HOUR_S, flow=0.12)
    readings.values["flow"][:, :4] = readings.values["flow"][:, :4] // 2 + 1
    site.history.add_readings(readings)
    assert site.history.get_detector_flags(site.now + HOUR_S) == {}


def test_lone_zero_is_undecided_and_its_interval_includes_zero():
    region = Region()
    region.feed(900, is_shared=False, columns=slice(1), flow=0, occupancy=0)
    served = region.predict()
    assert served.detector_flags["undecided"] == ["a0"]
    assert (served.lower[:2] == 0).all(axis=1).tolist() == [True, False]
    assert served.upper[0].min() > 200


@pytest.mark.parametrize("target", ["flow", "speed"])
def test_declared_closure_is_flagged_and_has_no_speed(target):
    region = Region(target)
    region.site.declare("closure", slice(1), NOON, NOON + 2700)
    served = region.predict()
    assert served.detector_flags["closed"] == ["a0"]
    assert np.isnan(served.speed[:2]).tolist() == [[True, True, False], [False] * 3]
    assert_array_equal(served.values[0, :2], 0 if target == "flow" else np.nan)


def test_detected_closure_has_no_speed():
    region = Region()
    region.feed(900, is_shared=False, columns=slice(4), flow=0, speed=np.nan)
    assert np.isnan(region.predict().speed).all(axis=1).tolist() == [True] * 4 + [False] * 11


def test_large_lasting_drop_is_followed_but_not_learned_until_it_is_confirmed():
    region = Region()
    site, end_times = region.site, np.array([NOON + 2 * DAY_S])
    region.feed(3 * DAY_S, is_shared=False, flow=0.15)
    assert list(region.predict().detector_flags) == ["undecided"]
    assert region.predict().values.mean() == pytest.approx(0.15 * 228, rel=0.1)
    assert site.history.find_unlearned_bins(end_times).all()
    annotation, _ = plan_annotation(AnnotationRequest(kind="confirmed_level"), site.history)
    assert (annotation.start.timestamp(), annotation.detectors) == (NOON, site.ids)
    site.history.set_annotations([annotation])
    assert not site.history.find_unlearned_bins(end_times).any()
    assert region.predict().detector_flags == {}


def test_holiday_morning_is_no_shift():
    site = Region(start=NOON + 12 * HOUR_S).site
    for hour in np.arange(0, 8, 1 / 12):
        site.feed(300, flow=0.1 / (1 - 0.9 * np.cos(2 * np.pi * hour / 24)))
        assert site.history.get_detector_flags(site.now) == {}


def test_jam_on_a_single_road_is_learned():
    site = Region("speed").site
    history = History(site.history.parameters, site.ids[:8])
    site.now -= 3 * DAY_S
    for duration_s, factor in ((3 * DAY_S, 1), (HOUR_S, 0.4), (HOUR_S, 1)):
        history.add_readings(site.generate_readings(duration_s, speed=factor))
        site.now += duration_s
    assert not np.isnan(history.read_means(NOON + np.arange(0, 2 * HOUR_S, 300))).any()


@pytest.mark.parametrize(("unit", "flag"), [(0.2, "implausible"), (0.4, "undecided")])
def test_fractional_counts_prove_only_a_known_unit(unit, flag):
    region = Region()
    region.feed(HOUR_S, is_shared=False, unit=unit)
    assert list(region.predict().detector_flags) == [flag]


def test_drop_is_followed_while_readings_arrive_late():
    region = Region(interval_s=60)
    site, generator = region.site, np.random.default_rng(0)
    block = site.generate_readings(HOUR_S, flow=0.2)
    arrivals = np.arange(60)[:, None] + generator.integers(2, 9, (60, DETECTOR_COUNT))
    for minute in range(45):
        values = {x: np.where(arrivals == minute, y, np.nan) for x, y in block.values.items()}
        site.history.add_readings(ReadingBlock(block.timestamps, site.ids, values))
        site.now += 60
        if minute >= 14:
            served = region.predict(uses_neighbor=False)
            assert served.values[:, 0].mean() == pytest.approx(0.2 * 45.6, rel=0.25)
            assert served.detector_flags == {"undecided": list(site.ids)}


def test_speed_shifts_are_the_same_live_in_bulk_and_after_a_restart():
    site = Region().site
    site.now, blocks = NOON - 4 * DAY_S, []
    for duration_s, factor in [(3 * DAY_S, 1)] + [
        (2 * HOUR_S, x) for x in (0.6, 1, 1.6, 1, 0.5)
    ] * 3:
        blocks.append(site.generate_readings(duration_s, speed=factor))
        site.now += duration_s
    values = {x: np.concatenate([block.values[x] for block in blocks]) for x in blocks[0].values}
    timestamps = np.concatenate([block.timestamps for block in blocks])
    live, bulk, restarted = (History(site.history.parameters, site.ids) for _ in range(3))
    for start, stop in pairwise([0, *range(3 * 288, len(timestamps) + 1, 3)]):
        rows = {quantity: array[start:stop] for quantity, array in values.items()}
        live.add_readings(ReadingBlock(timestamps[start:stop], site.ids, rows))
    restarted.import_snapshot(live.export_snapshot())
    expected = live.read_means(timestamps, "speed")
    assert np.isnan(expected[1:]).all(axis=1).sum() >= 6 * 24
    for history in (bulk, restarted):
        history.add_readings(ReadingBlock(timestamps, site.ids, values))
        assert_array_equal(history.read_means(timestamps, "speed"), expected)
    assert restarted.export_snapshot() is None


def replace_history(site, is_missing):
    """is_missing [row] selects the rows that the first detector lacks."""
    site.history = History(site.history.parameters, site.ids)
    site.now -= 8 * DAY_S
    block = site.generate_readings(8 * DAY_S)
    for values in block.values.values():
        values[is_missing, 0] = np.nan
    site.history.add_readings(block)
    site.now += 8 * DAY_S
    return block


def test_undecided_drop_discloses_no_reading_of_a_sparse_detector():
    region, rows = Region(), np.arange(8 * 288)
    flows = replace_history(region.site, (rows < 7 * 288) | (rows % 3 > 0)).values["flow"]
    region.feed(900, is_shared=False, flow=0.1)
    for _ in range(6):
        region.feed(300, is_shared=False, flow=0.1)
        served = region.predict()
        assert served.detector_flags["undecided"] == list(region.site.ids)
        assert not np.isin(served.upper[0], flows[:, 0]).any()
        assert np.ptp(served.values[0]) == 0  # else they have the ratios of yesterday's readings


def test_drop_is_followed_at_a_detector_without_typical_values():
    region = Region()
    replace_history(region.site, slice(None))
    region.feed(1200, flow=0.2)
    values = region.predict().values[:, 0]
    assert values[0] == pytest.approx(values[1:].mean(), rel=0.2)


def test_drop_to_nearly_nothing_is_no_dead_feed_while_several_detectors_count_traffic():
    site = Region().site
    readings = site.generate_readings(HOUR_S, flow=0.3)
    readings.values["flow"][:, :10] = site.generate_readings(HOUR_S, flow=0.02).values["flow"][
        :, :10
    ]
    site.history.add_readings(readings)
    end = site.now + HOUR_S
    assert "implausible" not in site.history.get_detector_flags(end)
    assert_array_equal(
        site.history.read_means(np.array([end]))[0, 10:], readings.values["flow"][-1, 10:]
    )


def test_jam_at_most_detectors_is_followed_only_where_it_is():
    region = Region("speed")
    region.feed(1800, is_shared=False, columns=slice(13), speed=0.3)
    served = region.predict()
    assert_allclose(served.values[:, 0], [30] * 13 + [100] * 2, rtol=0.1)


def test_detected_closure_with_a_few_vehicles_discloses_none_of_them():
    region, empty = Region(mean=60), Region(mean=60)
    for _ in range(6):
        region.feed(300, is_shared=False, columns=slice(4), flow=0.015)
        empty.feed(300, is_shared=False, columns=slice(4), flow=0)
        served = region.predict()
        assert served.detector_flags == {"closed": list(region.site.ids[:4])}
        assert_array_equal([served.values[:4], served.lower[:4]], 0)
        assert_array_equal(served.upper[:4], empty.predict().upper[:4])


def test_interval_of_a_detected_closure_includes_the_usual_flow():
    region = Region()
    region.feed(900, is_shared=False, columns=slice(4), flow=0)
    assert_allclose(region.predict().upper[:4], 225, rtol=0.1)


@pytest.mark.parametrize("factor", [0.5, 1, 2])
def test_outage_beside_a_changed_neighbor_is_undecided_and_covered(factor):
    region = Region()
    region.neighbor.feed(2 * HOUR_S, flow=factor)
    region.site.now += 2 * HOUR_S
    served, labels = region.predict(), region.site.generate_labels("flow")
    assert ("undecided" in served.detector_flags) == (factor != 1)
    assert ((served.lower[:, 0] <= labels) & (labels <= served.upper[:, 0])).mean() >= 0.7


def test_followed_event_discloses_no_exact_typical_value():
    region = Region()
    region.site.declare("event", slice(6), NOON, NOON + 3 * HOUR_S)
    region.feed(900, is_shared=False, columns=slice(6), surge=500)
    assert_array_equal(np.diff(region.predict().values[:6]) % 1, 0)


def test_detected_closure_at_a_speed_site_has_no_speed():
    region = Region("speed")
    region.feed(2700, is_shared=False, columns=slice(4), speed=0)
    served = region.predict()
    assert served.detector_flags == {"closed": list(region.site.ids[:4])}
    for values in (served.values, served.lower, served.upper, served.speed, served.congestion):
        assert np.isnan(values).all(axis=1).tolist() == [True] * 4 + [False] * 11


@pytest.mark.parametrize("elapsed_s", [0, 300, HOUR_S])
def test_closure_that_is_declared_after_its_detection_ends_as_declared(elapsed_s):
    region, closure = Region(), {"is_shared": False, "columns": slice(4), "flow": 0}
    region.feed(600, **closure)
    region.site.declare("closure", slice(4), NOON + 600, NOON + elapsed_s + 1800)
    if elapsed_s:
        region.feed(elapsed_s, **closure)
    assert_allclose(region.predict().values[:4], [[0, 220, 220]] * 4, rtol=0.15)


def test_closure_inside_an_event_ends_as_declared():
    region = Region()
    region.site.declare("event", slice(4), NOON - HOUR_S, NOON + 6 * HOUR_S)
    region.site.declare("closure", slice(4), NOON, NOON + HOUR_S + 1200)
    region.feed(HOUR_S, is_shared=False, columns=slice(4), flow=0)
    assert_allclose(region.predict().values[:4], [[0, 220, 220]] * 4, rtol=0.15)


def test_drop_is_followed_from_its_first_reading():
    region = Region(interval_s=60)
    region.feed(60, flow=0.2)
    assert region.predict().values[:, 0].mean() == pytest.approx(0.2 * 45.6, rel=0.2)


@pytest.mark.parametrize("is_shared", [False, True])
def test_flag_starts_are_those_of_the_served_flags(is_shared):
    region = Region()
    region.feed(900, is_shared, flow=0.2)
    flags = region.predict().detector_flags
    starts = region.site.history.find_flag_starts(region.site.now, flags)
    assert starts == {flag: dict.fromkeys(ids, NOON) for flag, ids in flags.items()} != {}


def test_flag_that_fills_the_window_keeps_its_start():
    site = Region().site
    site.feed(15 * DAY_S, unit=12)
    starts = site.history.find_flag_starts(site.now, {})
    assert starts == {"implausible": dict.fromkeys(site.ids, NOON)}


@pytest.mark.parametrize(("speed", "flag"), [(10, "stuck"), (240, "implausible")])
def test_flag_of_a_speed_beside_flow_starts_with_its_fault(speed, flag):
    site = Region().site
    block = site.generate_readings(2 * DAY_S)
    block.values["speed"][:, 3] = speed
    site.history.add_readings(block)
    assert site.history.find_flag_starts(NOON + 2 * DAY_S, {}) == {flag: {"a3": NOON}}

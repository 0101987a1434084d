from contextlib import closing

import numpy as np
import pytest

from splitcast.archive.gain import build_gain_report, compute_period_gain, format_gain_report
from splitcast.archive.records import RecordLayout
from splitcast.archive.store import HOURLY_TOTALS, ArchiveStore
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S, HOUR_S
from tests.support.archive import START, ArchivingSite, build_configuration


def build_totals(served, fallback, label_count=100):
    """Return [hour, total, horizon] for hourly mean errors."""
    ones = np.ones_like(fallback, float)
    return label_count * np.stack([served, fallback, ones, ones], axis=1)[:, :, None] * np.ones(3)


@pytest.mark.parametrize(
    ("ratio", "result", "text"),
    [
        (0.9, "better", "lowered the forecast error by 10.00% (95% interval 8.85% to 11.15%)"),
        (1.1, "worse", "raised the forecast error by 10.00% (95% interval 8.85% to 11.15%)"),
        (0.995, "no_measurable_difference", "no measurable difference"),
    ],
)
def test_sentence_follows_the_interval(ratio, result, text):
    period = compute_period_gain(
        "Day", build_totals(ratio + np.tile([0.01, 0.01, -0.01, -0.01], 3), np.ones(12))
    )
    assert period.result == result
    assert text in period.summary
    assert period.summary.startswith("Day (scored in 12 clock hours)")


def test_few_hours_have_no_interval_and_few_labels_no_figures():
    short = compute_period_gain("Day", build_totals(np.full(7, 0.5), np.ones(7)))
    assert (short.result, short.gain_percent) == ("too_little_data", 50)
    assert short.interval_percent is None
    assert compute_period_gain("Day", build_totals(np.ones(9), np.ones(9), 3)).served_mae is None


@pytest.mark.parametrize("hour_count", [24, 168])
def test_interval_covers_the_true_gain_of_autocorrelated_errors(hour_count):
    generator = np.random.default_rng(0)
    fallback = 2 + np.sin(np.arange(hour_count) * np.pi / 12)
    covered_count = 0
    for _ in range(400):
        noise = np.convolve(generator.normal(0, 0.02, hour_count + 1), [1, 1], "valid")
        period = compute_period_gain("Day", build_totals(fallback * (0.98 + noise), fallback))
        covered_count += period.interval_percent[0] <= 2 <= period.interval_percent[1]
    assert 0.9 <= covered_count / 400 <= 0.985


def test_report_separates_periods_and_scores_an_outage_after_its_backfill(tmp_path):
    detector_ids = tuple(f"detector{index}" for index in range(4))
    site = ArchivingSite(
        build_configuration(tmp_path, detector_ids, interval_s=3600, history_days=4)
    )
    flow = 1000 + 50 * np.random.default_rng(0).random(24 * 9).round(2)
    outage = range(24 * 5, 24 * 5 + 12)
    for hour, value in enumerate(flow):
        origin = START + hour * HOUR_S
        if hour in outage:
            flags = {"stale": list(detector_ids)}
            site.record_forecast(origin, value + 10, value + 40, detector_flags=flags)
        else:
            site.record_forecast(origin, value + (18 if hour >= 24 * 8 - 1 else 20), value - 20)
            site.add_readings(origin, [value])
        if hour == outage.stop + 30:
            assert site.build_gain_report().periods["outages"].label_count == 0
            site.add_readings(START + outage.start * HOUR_S, flow[outage])
    report = site.build_gain_report()
    day, week, month, outages = report.periods.values()
    assert [period.hour_count for period in (day, week, month, outages)] == [23, 167, 215, 12]
    assert (day.served_mae, day.fallback_mae, day.gain_percent) == pytest.approx((18, 20, 10), 1e-3)
    assert (outages.result, outages.gain_percent, outages.label_count) == ("better", 75, 144)
    assert report.summary == month.summary
    assert report.end.timestamp() == START + 9 * DAY_S
    text = format_gain_report(report, site.parameters)
    assert "at most 50 KB/s" in text and "in veh/h" in text
    assert "+75.00%" in text and "separately" in text
    assert not any(detector_id in text for detector_id in detector_ids)


def test_report_scores_the_congestion_probability_and_reads_totals_without_it(tmp_path):
    site = ArchivingSite(build_configuration(tmp_path, tuple("abcd"), interval_s=3600))
    site.record_forecast(START - HOUR_S)
    store = ArchiveStore(tmp_path / "state", site.parameters.unit, is_writer=True)
    with closing(store), store.begin_write():  # as release 0.4.0 stored an hour
        layout, totals = RecordLayout(store.unit, ()), np.full((2, 4, 3), 7.0).tobytes()
        store.put_record(HOURLY_TOTALS, START - 2 * HOUR_S, layout, totals)
    report = site.build_gain_report()
    assert (report.congestion, report.periods["month"].label_count) == (None, 21)
    random = np.random.default_rng(0)
    for hour in range(48):
        origin, is_congested = START + hour * HOUR_S, hour % 4 == 3
        served, fallback = (np.full((4, 3), abs(is_congested - x), "f4") for x in (0.1, 0.2))
        site.record_forecast(origin, congestion=served, fallback_congestion=fallback)
        values = {"flow": 900, "speed": 40 if is_congested else 100}
        values = {x: np.float32(y * random.uniform(0.95, 1.05, (1, 4))) for x, y in values.items()}
        site.history.add_readings(ReadingBlock(np.array([origin]), site.detector_ids, values))
    report = site.build_gain_report()
    scores = report.congestion.served_mae, report.congestion.fallback_mae
    assert scores == pytest.approx((0.01, 0.04), rel=1e-3)
    assert "Brier score is 0.01, and 0.04 without" in " ".join(
        format_gain_report(report, site.parameters).split()
    )
    assert list(site.read_forecasts(["a"], ["congestion"])[-1].congestion["a"]) == [0.9] * 3


def test_report_of_a_site_without_an_archive(tmp_path):
    site = ArchivingSite(build_configuration(tmp_path))
    with site.open_store() as store:
        report = build_gain_report(store, site.recorder.configuration, START)
    assert "too few scored forecasts" in format_gain_report(report, site.parameters)
    assert list((tmp_path / "state").iterdir()) == []

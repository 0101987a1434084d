"""Measures how well a curious neighbor reconstructs a site's readings from the frames it gets."""

from collections.abc import Generator, Sequence
from functools import partial
from itertools import compress
from typing import Any

import numpy as np

from splitcast.errors import InputError
from splitcast.evaluation.backtest import plan_jobs
from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.dataset import Dataset, check_site_readings, restrict_manifest
from splitcast.evaluation.inversion import invert_encoder
from splitcast.evaluation.leakage_cases import CASES, LeakageCase, build_case, choose_edge
from splitcast.evaluation.leakage_observer import Observations, Versions, observe_neighbor
from splitcast.evaluation.metrics import Float64s
from splitcast.evaluation.parallel import Frames, Job, ProgressCallback, run_jobs
from splitcast.evaluation.pool_attack import attack_pools
from splitcast.evaluation.reconstruction import (
    find_max_correlation,
    reconstruct_blind,
    reconstruct_from_known_rows,
    standardize_columns,
)
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.evaluation.series import BinSeries, compute_window_means, fill_missing
from splitcast.evaluation.site_runner import RunOptions
from splitcast.protocol.messages import BATCH_SIZE, MessageKind
from splitcast.region.manifest import Manifest
from splitcast.schema.arrays import Booleans
from splitcast.schema.quantities import HORIZONS_MIN
from splitcast.schema.time_grid import DAY_S

REPORT_VERSION = 1
MIN_DAYS = 3
TRAINED_DAYS = 28
ATTACKED_DAYS = 7
DEFAULT_UPDATE_COUNT = 96_000 // BATCH_SIZE  # the neighbor sees a 5-minute row several times
MIN_COVERAGE = 0.5  # of the site's rows with readings; a detector with fewer is not scored
HARMONIC_COUNT = 12
CHANGE_ROW_COUNT = 2
EMBEDDING_LAGS = range(-2, 4)  # in intervals, around the first sample that contains a reading
GRADIENT_LAGS = range(-1, 2)  # around each sample that has a reading as its label or newest input


def measure_leakage(
    manifest: Manifest,
    dataset: Dataset,
    options: RunOptions,
    update_count: int,
    site_id: str | None = None,
    report_progress: ProgressCallback = lambda fraction: None,
    case_names: tuple[str, ...] = tuple(CASES),
) -> dict[str, Any]:
    """Train each case on the first TRAINED_DAYS of `dataset`, and attack the last ATTACKED_DAYS."""
    day_rows = DAY_S // dataset.parameters.interval_s
    day_count = min(dataset.row_count // day_rows, TRAINED_DAYS)
    if day_count < MIN_DAYS:
        raise InputError(f"the readings cover {day_count} full days; leakage needs {MIN_DAYS}")
    row_count = day_count * day_rows
    dataset = dataset.select_rows(0, row_count)
    site_id, observer_id = choose_edge(manifest, site_id)
    pair = restrict_manifest(
        manifest, {name: manifest.sites[name].detectors for name in (site_id, observer_id)}
    )
    first_day = max(0, day_count - ATTACKED_DAYS)
    attacked = dataset.select_rows(first_day * day_rows, row_count)
    check_site_readings(pair, attacked, f"on days {first_day + 1} to {day_count}")
    schedule = BacktestSchedule(row_count, range(row_count, row_count + 1), update_count)
    backtests = {
        name: Backtest(
            *build_case(manifest, dataset, site_id, observer_id, CASES[name]),
            schedule,
            member_ids=(site_id,),
        )
        for name in case_names
    }
    intact = {
        name: dataset.select_detectors(backtest.manifest.sites[site_id].detectors)
        for name, backtest in backtests.items()
        if CASES[name].has_changing_members
    }
    jobs = [
        job
        for name, backtest in backtests.items()
        for job in plan_jobs(
            name, backtest, options, partial(observe_neighbor, CASES[name], intact.get(name))
        )
    ]
    observations = {
        (name, owner_id): result
        for name, owner_id, result in run_jobs(jobs, lambda done: report_progress(done / 2))
    }
    jobs = []
    for name, backtest in backtests.items():
        observed = observations[name, observer_id]._replace(
            sent_live=observations[name, site_id].sent_live
        )
        program = partial(
            _attack_site, backtest, site_id, observer_id, observed, CASES[name], intact.get(name)
        )
        jobs.append(Job(name, {site_id: program}, {site_id: ()}, round_count=1, cost=1))
    results = run_jobs(jobs, lambda done: report_progress((1 + done) / 2))
    cases = {name: result for name, _, result in results}
    return {
        "format_version": REPORT_VERSION,
        "site": site_id,
        "observer": observer_id,
        "cases": {name: cases[name] for name in case_names if cases[name]},
    }


def _attack_site(
    backtest: Backtest,
    site_id: str,
    observer_id: str,
    observations: Observations,
    case: LeakageCase,
    intact: Dataset | None,
) -> Generator[Frames, Frames, dict[str, Any]]:
    """Return {} if the case leaves the site no detector to score."""
    yield {}
    interval_s = backtest.dataset.parameters.interval_s
    day_rows = DAY_S // interval_s
    rows = slice(-ATTACKED_DAYS * day_rows, None)
    dataset = backtest.select_sites(site_id)
    readings = dataset.target_values[rows].astype(float)
    is_present = np.isfinite(readings)
    is_scored = is_present.sum(axis=0) >= MIN_COVERAGE * is_present.any(axis=1).sum()
    is_scored &= standardize_columns(readings).std(axis=0) > 0.5
    if not is_scored.any():
        return {}
    readings, delays = readings[:, is_scored], case.draw_delays(dataset)
    dataset = dataset.select_detectors(tuple(compress(dataset.detector_ids, is_scored)))
    observer = backtest.select_sites(observer_id)

    embeddings = observations.received[MessageKind.TRAINING_EMBEDDING][rows]
    gradients = observations.received[MessageKind.GRADIENT]
    label_lags = [0, *(-60 * horizon // interval_s for horizon in HORIZONS_MIN)]
    gradients = _stack_lags(gradients, [a + b for a in label_lags for b in GRADIENT_LAGS])
    sources = {
        "unaided": np.empty((len(readings), 0)),
        "embeddings": _stack_lags(embeddings, EMBEDDING_LAGS),
        "gradients": gradients[rows],
    }
    sources["both"] = np.hstack([sources["embeddings"], sources["gradients"]])
    own = _build_own_columns(observer.target_values[rows].astype(float), day_rows)
    assert observations.sent_live is not None
    versions = observations.sent_live
    versions = versions._replace(late_columns=versions.late_columns[:, is_scored])
    results: dict[str, Any] = {
        "scored_detectors": readings.shape[1],
        "mean_reading": float(np.nanmean(readings)),
        "max_correlation": {
            name: {
                "level": find_max_correlation(values, readings),
                "change": find_max_correlation(np.diff(values, axis=0), np.diff(readings, axis=0)),
            }
            for name, values in (sources | {"unaided": own}).items()
            if name != "both"
        },
        "no_known_readings": {
            name: _score_estimates(reconstruct_blind(own, received, readings), readings)
            for name, received in sources.items()
        },
        "one_known_day": {
            name: _attack_with_known_day(own, received, readings, day_rows)
            for name, received in sources.items()
        },
        "known_encoder": _attack_with_encoder(dataset, observer, versions, gradients),
    }
    if intact:
        is_absent = np.isnan(dataset.target_values) if delays is None else delays[:, is_scored] > 0
        intact = intact.select_detectors(dataset.detector_ids)
        is_absent &= np.isfinite(intact.target_values)
        results["known_pools"] = _attack_with_pools(dataset, intact, observer, versions, is_absent)
    return results


def _attack_with_pools(
    dataset: Dataset, intact: Dataset, observer: Dataset, versions: Versions, is_absent: Booleans
) -> dict[str, dict[str, float]]:
    """Also grant the members of every slot, and the earlier readings of dead detectors.

    `mae_at_changes` has the readings within CHANGE_ROW_COUNT rows of a failure or return.
    """
    day_rows = DAY_S // dataset.parameters.interval_s
    known_count = max(dataset.row_count - ATTACKED_DAYS * day_rows, 2 * day_rows)
    profile = _compute_known_profile(intact, known_count)
    own = observer.target_values - _compute_known_profile(observer, known_count)
    deviations = np.vstack(
        [intact.target_values[:known_count], dataset.target_values[known_count:]]
    )
    assert versions.intact_channels is not None
    estimates = attack_pools(
        _build_own_columns(own, day_rows),
        deviations - profile,
        versions.intact_channels,
        versions.pooled_rows,
        known_count,
    )
    lags = range(-CHANGE_ROW_COUNT, CHANGE_ROW_COUNT + 1)
    is_change = np.any([np.roll(is_absent, lag, axis=0) != is_absent for lag in lags], axis=0)
    unknown, scores = dataset.target_values[known_count:].astype(float), {}
    for name, values in zip(("unaided", "embeddings"), estimates, strict=True):
        values = values + profile[known_count:]
        errors = np.abs(np.maximum(values, 0) - unknown)[is_change[known_count:]]
        change_mae = float(np.nansum(errors) / max(np.isfinite(errors).sum(), 1))
        scores[name] = _score_estimates(values, unknown) | {"mae_at_changes": change_mae}
    return scores


def _attack_with_encoder(
    dataset: Dataset, observer: Dataset, versions: Versions, gradients: Float64s
) -> dict[str, dict[str, float]]:
    """Grant the observer the encoder, and all readings before the attacked days to run it on."""
    day_rows = DAY_S // dataset.parameters.interval_s
    known_count = max(dataset.row_count - ATTACKED_DAYS * day_rows, 2 * day_rows)
    readings = dataset.target_values.astype(float)
    profile = _compute_known_profile(dataset, known_count)
    deviations = observer.target_values - _compute_known_profile(observer, known_count)
    sources = {"unaided": _build_own_columns(deviations, day_rows)}
    embeddings = _stack_lags(versions.replayed, EMBEDDING_LAGS)
    sources["embeddings"] = np.hstack([sources["unaided"], embeddings])
    sources["both"] = np.hstack([sources["embeddings"], gradients])
    scores, unknown = {}, readings[known_count:]
    for name, columns in sources.items():
        estimates = invert_encoder(columns, readings, profile, known_count)
        if name != "unaided":
            estimates += _fit_residuals(versions.late_columns[known_count:], unknown - estimates)
        scores[name] = _score_estimates(estimates, unknown)
    scores["both"] = min(scores["both"], scores["embeddings"], key=lambda score: score["mae"])
    return scores


def _fit_residuals(columns: Float64s, residuals: Float64s) -> Float64s:
    """Grant each detector the coefficients of its columns [row, detector, column] that fit best."""
    by_detector = columns.swapaxes(0, 1)
    coefficients = np.linalg.pinv(by_detector) @ np.nan_to_num(residuals).T[:, :, None]
    fitted: Float64s = (by_detector @ coefficients)[:, :, 0].T
    return fitted


def _compute_known_profile(dataset: Dataset, known_count: int) -> Float64s:
    """Return [row, detector]: the mean of the other days before row `known_count`."""
    known = dataset.select_detectors(dataset.detector_ids)  # a copy
    known.target_values[known_count:] = np.nan
    series = BinSeries(known, dataset.parameters.target)
    profile = series.average_days(series.day_weights * (series.ages != 0))
    profile = compute_window_means(profile, -1, 1)
    return fill_missing(profile[1 : dataset.row_count + 1], 0).astype(float)


def _stack_lags(values: Float64s, lags: Sequence[int]) -> Float64s:
    standardized = standardize_columns(values)
    return np.hstack([np.roll(standardized, -lag, axis=0) for lag in lags])


def _build_own_columns(observer_readings: Float64s, day_rows: int) -> Float64s:
    current = standardize_columns(observer_readings)
    smoothed = np.mean([np.roll(current, lag, axis=0) for lag in range(-3, 4)], axis=0)
    day_angles = 2 * np.pi * np.arange(len(current)) / day_rows
    harmonics = np.arange(1, HARMONIC_COUNT + 1)
    angles = np.outer(day_angles, harmonics)
    return np.hstack(
        [current, smoothed, *(np.array([np.sin(angles), np.cos(angles)]) / harmonics**0.5)]
    )


def _attack_with_known_day(
    own: Float64s, received: Float64s, readings: Float64s, day_rows: int
) -> dict[str, float]:
    """Grant the observer its best attempt for each detector, and its best known day."""
    results = []
    for start in range(0, len(readings), day_rows):
        known_rows = slice(start, start + day_rows)
        unknown = readings.copy()
        unknown[known_rows] = np.nan
        estimates = []
        for known_series, series in zip(readings[known_rows].T, unknown.T, strict=True):
            attempts = reconstruct_from_known_rows(own, received, known_series, known_rows)
            estimates.append(attempts[np.nansum(np.abs(attempts - series), axis=1).argmin()])
        results.append(_score_estimates(np.transpose(estimates), unknown))
    return min(results, key=lambda result: result["mae"])


def _score_estimates(estimates: Float64s, readings: Float64s) -> dict[str, float]:
    errors = np.abs(np.maximum(estimates, 0) - readings)
    # Half a vehicle or unit of speed, or half a percent of an occupancy that is a fraction.
    is_fraction = np.nanmax(readings, initial=0) <= 1 and (readings % 1 > 0).any()
    tolerance = 0.005 if is_fraction else 0.5
    exact_counts, known_counts = (errors < tolerance).sum(axis=0), np.isfinite(errors).sum(axis=0)
    return {
        "mae": float(np.nanmean(errors)),
        "exact_percent": float(100 * exact_counts.sum() / known_counts.sum()),
        "max_detector_exact_percent": float(100 * (exact_counts / known_counts).max()),
    }

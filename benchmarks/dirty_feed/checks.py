"""Compares what was served with the truth. Each check yields (description, passed or None)."""

from dataclasses import replace

import numpy as np
from msgspec import structs

from splitcast.history.history import History
from splitcast.schema.time_grid import DAY_S, HOUR_S

RESPONSE_TIME_S = 900
MAX_CLOSED_RATIO, MIN_REOPENED_RATIO = 0.25, 0.75
MAX_FLAG_INTERVALS = 3
MAX_MASKED_FRACTION = 0.001
PLAUSIBLE_FACTORS = (0.4, 1.5, 2)
LEVEL_TOLERANCE = 0.01  # of the readings at a changed level


def print_results(results):
    """Print each (description, passed or None), and return whether none has failed."""
    labels = []
    for description, has_passed in results:
        labels.append("    " if has_passed is None else "PASS" if has_passed else "FAIL")
        print(labels[-1], description, flush=True)
    return "FAIL" not in labels


def find_masked_readings(manifest, dataset):
    """Return [row, detector]: the suspect readings after all of dataset has arrived."""
    interval_s = dataset.parameters.interval_s
    days = dataset.row_count * interval_s // DAY_S + 1
    parameters = structs.replace(dataset.parameters, history_days=days)
    is_masked = np.zeros(dataset.target_values.shape, np.bool_)
    for site in manifest.sites.values():
        history = History(parameters, site.detectors, manifest.links)
        history.add_readings(dataset.select_detectors(site.detectors).get_block(0, len(is_masked)))
        for name in site.detectors:
            for start, end, _ in history.get_suspect_spans(
                name, 0, dataset.get_time(len(is_masked))
            ):
                rows = slice(
                    (start - dataset.start) // interval_s, (end - dataset.start) // interval_s
                )
                is_masked[rows, dataset.detector_ids.index(name)] = True
    return is_masked & np.isfinite(dataset.target_values)


def check_masks(manifest, clean, dirty):
    fraction = find_masked_readings(manifest, clean).sum() / np.isfinite(clean.target_values).sum()
    yield f"clean data: {fraction:.3%} of the readings masked", fraction < MAX_MASKED_FRACTION
    is_masked = find_masked_readings(manifest, dirty.sent)
    shares = [f"{name} {is_masked[mask].mean():.1%}" for name, mask in dirty.faults.items()]
    is_right = np.isfinite(dirty.drop_faults().sent.target_values)
    yield f"dirty feed, masked: {', '.join(shares)}, others {is_masked[is_right].mean():.2%}", None


def check_lasting_levels(manifest, dataset, first_row):
    """Multiply all detectors, or every tenth, from noon after first_row on. Skip the first day."""
    interval_s = dataset.parameters.interval_s
    start = first_row + DAY_S // 2 // interval_s
    later = slice(start + DAY_S // interval_s, None)
    for name, columns in (("all", slice(None)), ("every tenth", slice(None, None, 10))):
        fractions = {}
        for factor in (*PLAUSIBLE_FACTORS, HOUR_S // interval_s):
            flows = dataset.target_values.copy()
            flows[start:, columns] *= factor
            is_masked = find_masked_readings(manifest, replace(dataset, values={"flow": flows}))
            fractions[factor] = is_masked[later, columns].sum() / (flows[later, columns] >= 0).sum()
        *plausible, wrong = fractions.values()
        shares = ", ".join(f"x{factor} {fraction:.1%}" for factor, fraction in fractions.items())
        has_passed = max(plausible) < LEVEL_TOLERANCE and wrong > 1 - LEVEL_TOLERANCE
        yield f"lasting level of {name} detectors, masked after a day: {shares}", has_passed


def compare_errors(description, manifest, truth, runs, first_row, limit):
    """Compare the MAE of two runs, on the labels from first_row on that both have forecast."""
    all_labels, totals, count = truth.compute_labels(range(truth.row_count)), np.zeros(2), 0
    for site_id, site in manifest.sites.items():
        columns = [truth.detector_ids.index(name) for name in site.detectors]
        by_origin = [
            dict(zip(run[site_id].origin_rows, run[site_id].values, strict=True)) for run in runs
        ]
        rows = sorted(row for row in by_origin[0].keys() & by_origin[1].keys() if row >= first_row)
        values = np.array([[forecasts[row] for row in rows] for forecasts in by_origin])
        errors = np.abs(np.nan_to_num(values) - all_labels[rows][:, columns])
        totals += np.nansum(errors, axis=(1, 2, 3), dtype=np.float64)
        count += np.isfinite(errors[0]).sum()
    mae, control = totals / count
    excess = mae / control - 1
    yield f"{description}: MAE {mae:.4f} against {control:.4f}, {excess:+.2%}", excess < limit


def check_closures(manifest, clean, scenario, run, rows):
    """Ratios are the road's 15- and 30-minute forecasts over its flow had it stayed open."""
    labels = clean.compute_labels(range(clean.row_count))
    delay = RESPONSE_TIME_S // clean.parameters.interval_s
    closed, reopened, flagged = [], [], []
    for site_id, closed_rows, columns in scenario.closures:
        served, ids = run[site_id], [clean.detector_ids[column] for column in columns]
        own = [manifest.sites[site_id].detectors.index(name) for name in ids]
        for ratios, row in ((closed, closed_rows.start), (reopened, closed_rows.stop)):
            index = rows.index(row + delay)
            usual = np.nanmean(labels[served.origin_rows[index], columns, :2], axis=0)
            ratios.append(served.values[index][own, :2].mean(axis=0) / usual)
        flags = served.flags[rows.index(closed_rows.start + delay)]
        flagged += [name in flags.get("closed", ()) for name in ids]
    highest, lowest = np.max(closed, axis=1), np.min(reopened, axis=1)
    yield f"15 minutes after closing: {highest.round(2)} of usual", all(highest < MAX_CLOSED_RATIO)
    yield f"flagged closed by then: {sum(flagged)} of {len(flagged)} detectors", None
    yield f"15 minutes after reopening: {lowest.round(2)}", all(lowest > MIN_REOPENED_RATIO)


def check_wrong_unit_flags(scenario, run, rows):
    """Count the intervals from the start of each hour until most detectors are flagged."""
    delays = []
    for site_id, wrong_rows, columns in scenario.wrong_hours:
        if wrong_rows.start in rows and wrong_rows.stop in rows:
            flags = run[site_id].flags[rows.index(wrong_rows.start) : rows.index(wrong_rows.stop)]
            is_flagged = [2 * len(item.get("implausible", ())) > len(columns) for item in flags]
            delays.append([*is_flagged, True].index(True))
    description = f"wrong unit flagged after {delays} intervals"
    if scenario.is_late:
        yield f"{description}, which includes the feed's delay", None
    else:
        yield description, max(delays) <= MAX_FLAG_INTERVALS

"""python reliability_evaluation.py SPAN NETWORK SEED CASES VARIANTS [UPDATE_COUNT]

Lists are separated by commas. A variant is `none`, `oracle`, or CLASSIFIER:OPTION=VALUE:...
The classifier filters the readings causally, before the product's own screening sees them.
"""

import json
import pickle
import sys
from dataclasses import replace

import numpy as np
import torch
from protocol import (
    WORK_DIRECTORY,
    forecast_region,
    get_site_columns,
    load_backtest,
    read_labels,
    select_origins,
)
from reliability_features import COVARIATES, SLOTS, build_features, compute_residuals, compute_slots
from reliability_training import estimate_residuals, load_classifier
from scipy.signal import lfilter
from scipy.special import expit

from splitcast.model.road_graph import partition_detectors

DEFAULTS = {
    "use": "shrink",  # "mask", or "hybrid"
    "bias": 0,  # subtracted from the logit
    "prior": 0,  # exponent by which the site's recent share of doubted readings scales the odds
    "hours": 0,  # a doubt that has filled three quarters of this many hours is dropped
    "gate": 0,  # no reading is discounted while that recent share is under this value
    "queues": 1,  # 0 trusts a varying speed under its profile if a peer is congested too
    "site": 1,  # nor in a row in which more than this share of the site is doubted
    "slots": 1,
    "covariates": 1,
    "local": 0,
    "zeros": 1,  # 0 leaves readings of 0 to the product's rules for closures
}
ORIGIN_COUNT = 300


def parse_variant(variant):
    name, *assignments = variant.split(":")
    items = (item.split("=") for item in assignments)
    return name, DEFAULTS | {key: text if key == "use" else float(text) for key, text in items}


def get_features(backtest, key):
    """Return features [row, detector, feature], and the arrays that an estimate needs."""
    path = WORK_DIRECTORY / f"features.{key}.pickle"
    if path.exists():
        return pickle.loads(path.read_bytes())
    dataset, manifest, columns = backtest.dataset, backtest.manifest, get_site_columns(backtest)
    target, weekday = dataset.parameters.target, (dataset.start // 86400 + 3) % 7
    region = compute_residuals(dataset.target_values, 288, weekday)
    slots = {}
    for site_id, site in manifest.sites.items():
        groups = partition_detectors(site.detectors, manifest.links, 3)
        groups = [[dataset.detector_ids.index(name) for name in group] for group in groups]
        slots[site_id] = compute_slots(region.residual, groups)
    features, peer_medians = [], []
    for site_id, own in columns.items():
        site_features, _, peer_median = build_features(
            {name: array[:, own] for name, array in dataset.values.items()},
            target,
            288,
            weekday,
            np.hstack([slots[name] for name in manifest.sites[site_id].neighbors]),
            type(region)(*(item[..., own] for item in region)),
        )
        features.append(site_features.astype("f2", order="C")), peer_medians.append(peer_median)
    result = (
        np.concatenate(features, 1),
        region.residual,
        np.hstack(peer_medians),
        region.spread,
        region.profile,
        region.offset,
    )
    temporary_path = path.with_suffix(f".{id(result)}")
    temporary_path.write_bytes(pickle.dumps(result, 5))
    temporary_path.rename(path)
    return result


@torch.no_grad()
def classify_readings(backtest, arrays, name, options):
    """Return [row, detector] twice: the probability of a fault, and the estimated true reading."""
    features, residual, peer_median, spread, profile, offset = arrays
    model, state, outputs = load_classifier(name), None, []
    for start in range(0, backtest.schedule.scored_rows.stop, 48):
        part = torch.from_numpy(features[start : start + 48]).float()
        part[..., SLOTS] *= options["slots"] * (1 - options["local"])
        part[..., COVARIATES] *= options["covariates"]
        output, state = model(part, state)
        outputs.append(output)
    outputs = torch.cat(outputs)
    rows = slice(len(outputs))
    inputs = (torch.from_numpy(np.float32(x[rows])) for x in (residual, peer_median, spread))
    estimates = np.exp(estimate_residuals(outputs, *inputs).numpy() + profile[rows]) - offset
    is_known, logits = np.isfinite(residual[rows]), outputs[..., 0].numpy()
    for own in get_site_columns(backtest).values():
        site_logits, known_counts = (
            np.where(is_known[:, own], logits[:, own], -99),
            is_known[:, own].sum(1),
        )
        doubted, known = lfilter(
            [1], [1, 1 / (7 * 288) - 1], [(site_logits > 2).sum(1), known_counts]
        )
        shares = doubted / (known + 1)
        is_ignored = (shares < options["gate"]) | (
            (site_logits > -1).sum(1) > options["site"] * known_counts
        )
        logits[:, own] += (
            options["prior"] * np.log((shares / 0.05).clip(0.02, 1)) - 99 * is_ignored
        )[:, None]
    probabilities = expit(logits - options["bias"]) * is_known
    if not options["queues"] and backtest.dataset.parameters.target == "speed":
        is_repeated, is_zero, peer_level = (features[rows, :, index] for index in (4, 5, 17))
        probabilities *= ~(
            (peer_level < -1.3) & (residual[rows] < 0) & (is_repeated + is_zero == 0)
        )
    if width := int(options["hours"] * 12):
        counts = np.cumsum((logits > 0) & is_known, 0)
        probabilities[width:] *= counts[width:] - counts[:-width] < 0.75 * width
    return probabilities, estimates.clip(0)


def filter_readings(dataset, probabilities, estimates, options):
    dataset = dataset.select_rows(0, len(probabilities))
    readings = dataset.target_values
    if not options["zeros"]:
        probabilities = probabilities * (readings != 0)
    is_masked = probabilities > 0.5
    values = {name: np.where(is_masked, np.float32("nan"), x) for name, x in dataset.values.items()}
    if options["use"] != "mask":
        weights = np.clip((probabilities - 0.2) / 0.6, 0, 1)
        shrunk = np.where(weights > 0, readings + weights * (estimates - readings), readings)
        if options["use"] == "hybrid":  # a weight while in doubt, and missing once certain
            shrunk[probabilities > 0.8] = np.nan
        values[dataset.parameters.target] = np.float32(shrunk)
    return replace(dataset, values=values)


def compute_average_precision(scores, labels):
    ordered = labels[np.argsort(-scores)]
    return float((np.cumsum(ordered) / np.arange(1, len(ordered) + 1))[ordered].mean())


def find_consistent_labels(truth, rows):
    """Return [origin, detector]: the next hour's flow / (speed * occupancy) is usual within 25%.

    This rule, which needs no classifier, omits many of the real faults in the "clean" labels.
    """
    ratios = np.log(truth.values["flow"] / truth.values["speed"] / truth.values["occupancy"])
    hourly = np.nanmedian(ratios[rows[:, None] + np.arange(12)], 1)
    return np.abs(hourly - np.nanmedian(ratios[::7], 0)) < np.log(1.25)


def evaluate_variant(backtest, key, variant, update_count):
    dataset, truth = backtest.dataset, backtest.true_dataset or backtest.dataset
    name, options = parse_variant(variant)
    is_wrong = np.abs(dataset.target_values - truth.target_values) > 0
    rows, result = select_origins(backtest, ORIGIN_COUNT), {}
    labels, is_congested = read_labels(backtest, rows)
    if name == "oracle":
        dataset = filter_readings(dataset, 1.0 * is_wrong, None, options | {"use": "mask"})
    elif name != "none":
        arrays = get_features(backtest, key)
        probabilities, estimates = classify_readings(backtest, arrays, name, options)
        span = np.array(backtest.schedule.scored_rows[1:]) - 1
        is_present, scores, wrong = (
            np.isfinite(dataset.target_values[span]),
            probabilities[span],
            is_wrong[span],
        )
        is_slow = read_labels(backtest, span[:-12] + 1)[1]
        result["false_positives"] = np.mean(scores[is_present & ~wrong] > 0.5)
        result["congested_false_positives"] = np.mean(scores[:-12][is_slow & ~wrong[:-12]] > 0.5)
        if dataset.parameters.target == "speed":  # real jams where the road usually flows freely
            is_unusual = is_slow & (arrays[0][span[:-12], :, 7] > -0.6) & ~wrong[:-12]
            result["unusual_jam_false_positives"] = np.mean(scores[:-12][is_unusual] > 0.5)
        if wrong.any():
            result["recall"] = np.mean(scores[wrong] > 0.5)
            result["average_precision"] = compute_average_precision(
                scores[is_present], wrong[is_present]
            )
        dataset = filter_readings(dataset, probabilities, estimates, options)
    if update_count >= 0:
        forecasts = forecast_region(backtest, dataset, rows, update_count, bool(options["local"]))
        errors = np.abs(forecasts[..., 0] - labels)
        is_covered = np.where(
            np.isnan(labels), np.nan, (labels >= forecasts[..., 1]) & (labels <= forecasts[..., 2])
        )
        result["mae"], result["congested_mae"] = (
            np.nanmean(errors),
            np.nanmean(errors[is_congested]),
        )
        result["coverage"] = np.nanmean(is_covered)
        if "occupancy" in truth.values:
            is_consistent = find_consistent_labels(truth, rows)
            result["consistent_mae"], result["consistent_share"] = (
                np.nanmean(errors[is_consistent]),
                is_consistent.mean(),
            )
        if is_wrong.any():
            result["wrong_mae"] = np.nanmean(errors[is_wrong[rows - 1]])
            result["wrong_coverage"] = np.nanmean(is_covered[is_wrong[rows - 1]])
            result["closed_mae_share"] = np.nansum(errors[forecasts[..., 0] == 0]) / np.nansum(
                errors
            )
    return {name: round(float(value), 5) for name, value in result.items()}


def main(span, network, seed, cases, variants, update_count=0):
    for case in cases.split(","):
        backtest = load_backtest(network, case, int(seed), span)
        key = f"{network}.{case}.{0 if case == 'mature' else seed}"
        for variant in variants.split(","):
            result = evaluate_variant(backtest, key, variant, int(update_count))
            run = [span, network, int(seed), case, variant, int(update_count)]
            print(*run, result)
            with (WORK_DIRECTORY / "reliability.jsonl").open("a") as file:
                file.write(json.dumps([run, result]) + "\n")


if __name__ == "__main__":
    main(*sys.argv[1:])

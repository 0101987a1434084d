"""Errors by step record and by update rate, for the model of commit 5d818148, without the engine.

    python lockstep.py DATA_SET_DIRECTORY TARGET records exact/1 byte/16 sign/1 float/48
    python lockstep.py DATA_SET_DIRECTORY TARGET rates 48 240 900 7200

It uses the first three sites. The candidates share their batches and inputs. Embeddings come from
the pretrained encoders, and every third origin is scored. `records` follows the backtest's schedule
on the middle span. `rates` trains one site for a week; at 7,200 it uses each batch 8 times.
"""

import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from splitcast.evaluation.backtest import load_inputs
from splitcast.evaluation.dataset import restrict_manifest
from splitcast.evaluation.feeds import create_feeds
from splitcast.evaluation.schedule import BacktestSchedule, build_schedule
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.protocol.batch_schedule import get_batch_number


def round_to_bytes(change):
    scale = max(np.abs(change).max() / 127, np.float32(1e-20))
    return np.rint(change / scale) * scale


def patch_optimizer(optimizer, candidate):
    kind, stride = candidate.split("/")
    apply_gradient, iterate, stride = (
        optimizer.apply_gradient,
        optimizer.weights.copy(),
        int(stride),
    )
    weights, average = optimizer.weights, optimizer.average.copy()

    def apply_candidate(gradient, rates):
        optimizer.weights = iterate
        has_changed = apply_gradient(gradient, rates)
        optimizer.weights = weights
        span = slice(optimizer.update_count % stride, None, stride)
        change = iterate[span] - weights[span]
        if kind == "byte":
            change = round_to_bytes(change)
            if has_changed:
                average[:] = optimizer.average[:] = average + round_to_bytes(
                    optimizer.average - average
                )
        elif kind == "sign":
            scales = np.add.reduceat(np.abs(change), np.arange(0, len(change), 256)) / 256
            change = np.copysign(scales.repeat(256)[: len(change)], change)
        weights[span] += change
        return has_changed

    if kind != "exact":
        optimizer.apply_gradient = apply_candidate


def run_region(manifest, dataset, schedule, trained_ids, candidates):
    """Return the mean errors [candidate, condition, day]."""
    sites, config = manifest.sites, ModelConfig()
    datasets = {name: dataset.select_detectors(site.detectors) for name, site in sites.items()}
    feeds = {name: create_feeds(item)[::2] for name, item in datasets.items()}
    senders = {name: SiteModel(manifest, name, config) for name in sites}
    models = {name: [SiteModel(manifest, name, config) for _ in candidates] for name in trained_ids}
    for name, items in models.items():
        for model, candidate in zip(items, candidates, strict=True):
            model._batches, model._live_inputs = senders[name]._batches, senders[name]._live_inputs
            for part in model._models.values():
                patch_optimizer(part._optimizer, candidate)
    rows = schedule.scored_rows
    labels = {name: datasets[name].compute_labels(rows) for name in models}
    sums = np.zeros((len(candidates), 2, -(-len(rows) // 288)))
    counts, step, batches = np.zeros(sums.shape[2]), 0, {}

    def route(sent, name):
        return np.stack([sent[x][sites[x].neighbors.index(name)] for x in sites[name].neighbors])

    for row, update_count in schedule.iterate_stages(dataset):
        origin = dataset.get_time(row)
        histories = {name: items[0].advance_to(row) for name, items in feeds.items()}
        batches.clear()
        for step in range(step + 1, step + update_count + 1):  # noqa: B020
            number = get_batch_number(manifest.parameters, step)
            if is_first_use := number not in batches:
                encoded = {
                    x: y.encode_batch(histories[x], step, origin) for x, y in senders.items()
                }
                sent = {name: item.embeddings for name, item in encoded.items()}
                batches[number] = {name: (encoded[name], route(sent, name)) for name in models}
                batches.pop(number - 16, None)
            for name, (batch, received) in batches[number].items():
                for model in models[name]:
                    model._history = histories[name]
                    mask = np.ones(received.shape[:2], bool)
                    model.train_batch(replace(batch, is_first_use=is_first_use), received, mask, [])
        if row not in rows or row % 3:
            continue
        sent = {
            name: model.create_forecaster().encode_live(histories[name], origin).embeddings
            for name, model in senders.items()
        }
        for name, items in models.items():
            received, label, day = (
                route(sent, name),
                labels[name][row - rows[0]],
                (row - rows[0]) // 288,
            )
            counts[day] += np.isfinite(label).sum()
            for condition, feed in enumerate(feeds[name]):
                for index, model in enumerate(items):
                    forecaster = model.create_forecaster()
                    encoding = forecaster.encode_live(feed.advance_to(row), origin)
                    prediction = forecaster.predict(
                        encoding, received, np.ones(len(received), bool)
                    )
                    if condition == 0:
                        model.observe_prediction(prediction)
                    errors = np.abs(np.nan_to_num(prediction.values) - label)
                    sums[index, condition, day] += np.nansum(errors)
        if row % 288 == 0:
            print(f"row {row - rows[0]} of {len(rows)}", file=sys.stderr, flush=True)
    return sums.sum(axis=2) / counts.sum(), sums / counts.clip(1)


directory, target, mode, *variants = sys.argv[1:]
directory = Path(directory)
manifest, dataset = load_inputs(directory / "interleaved", directory / "readings.npz", target, 0)
site_ids = list(manifest.sites)[:3]
manifest = restrict_manifest(manifest, {name: manifest.sites[name].detectors for name in site_ids})
if mode == "records":
    schedule = build_schedule(dataset.row_count, "middle")
    errors, _ = run_region(manifest, dataset, schedule, site_ids, variants)
    for variant, row in zip(variants, errors, strict=True):
        print(directory.name, variant, row.round(4), (100 * (row / errors[0] - 1)).round(3))
else:
    start_row, history_rows = dataset.row_count * 3 // 5, 28 * 288
    dataset = dataset.select_rows(start_row - history_rows, start_row + 7 * 288)
    for rate in map(int, variants):
        rows, is_live = range(history_rows, dataset.row_count), rate == 7200
        schedule = BacktestSchedule(history_rows, rows, 12_000 * (8 if is_live else 1), rate)
        live = replace(manifest, parameters=replace(manifest.parameters, replay=not is_live))
        dataset = dataset.__class__(**vars(dataset) | {"parameters": live.parameters})
        errors, by_day = run_region(live, dataset, schedule, site_ids[:1], ["exact/1"])
        print(directory.name, rate, errors[0].round(4), by_day[0, 0].round(3), flush=True)

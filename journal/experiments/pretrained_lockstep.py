"""Tunes the site model on the middle span: SiteModel in lockstep, without engine or quantization.

    python pretrained_lockstep.py DATA RESULTS NAME[,NAME] CASE [initial=N] [hourly=N] [FIELD=VALUE]

RESULTS holds the forecasts of release 0.3.0, as saved by benchmarks.accuracy. Every fifth origin is
scored, and each figure is the change from 0.3.0 on the same labels, in percent.
"""

import ast
import pickle
import sys
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.accuracy.runs import Run, load_backtests
from splitcast.evaluation.scores import build_labels
from splitcast.history.history import History
from splitcast.model import samples
from splitcast.model.config import ModelConfig
from splitcast.model.forecaster import LiveInputCache
from splitcast.model.site_model import SiteModel
from splitcast.site.tuning import configure_allocator

configure_allocator()
data, results, names, case = Path(sys.argv[1]), Path(sys.argv[2]), *sys.argv[3:5]
options = {"initial": 12000, "hourly": 48, "isolated": 0, "gradients": 1}
for key, value in (argument.split("=") for argument in sys.argv[5:]):
    options[key] = value if key == "weights" else ast.literal_eval(value)
initial, hourly, isolated, returns = map(
    options.pop, ("initial", "hourly", "isolated", "gradients")
)
history_days = options.pop("history_days", 56)
config, hidden_s, read_window = ModelConfig(**options), [0], samples.read_window
samples.read_window = lambda *a: read_window(*a) if len(a) > 4 else read_window(*a, hidden_s[0])
LiveInputCache._forecast_speed = lambda *arguments: None


def run_backtest(backtest):
    manifest, dataset, rows = backtest.manifest, backtest.dataset, backtest.schedule.scored_rows
    parameters = replace(manifest.parameters, history_days=history_days)
    manifest = replace(manifest, parameters=parameters)
    sites = {name: site.neighbors for name, site in manifest.sites.items()}
    own = {name: backtest.select_sites(name) for name in sites}
    models = {name: SiteModel(manifest, name, config) for name in sites}
    histories = {
        x: History(manifest.parameters, own[x].detector_ids, manifest.links) for x in sites
    }
    state = {"row": 0, "step": 0, "returned": {name: [] for name in sites}}

    def gather(name, values):
        return np.array([values[other][sites[other].index(name)] for other in sites[name]])

    def reveal(row):
        for name in sites:
            histories[name].add_readings(own[name].get_block(state["row"], row))
        state["row"] = row

    def train(count):
        for step in range(state["step"], state["step"] + count):
            origin = dataset.get_time(state["row"])
            batches = {x: models[x].encode_batch(histories[x], step, origin) for x in sites}
            sent, gradients = {x: batches[x].embeddings for x in sites}, {}
            for x in sites:
                mask = np.full(sent[x].shape[:2], not isolated)
                result = models[x].train_batch(
                    batches[x], gather(x, sent), mask, state["returned"][x]
                )
                gradients[x] = result.gradients
            if returns:
                state["returned"] = {x: [(batches[x], gather(x, gradients))] for x in sites}
        state["step"] += count

    outputs = {name: [] for name in backtest.list_scored_sites()}
    reveal(backtest.schedule.training_row_count)
    train(initial)
    chunk = 4 * 3600 // manifest.parameters.interval_s
    for start in range(rows.start, rows.stop, chunk):
        reveal(min(start + chunk, rows.stop))
        for row in range(start + -(start - rows.start) % stride, state["row"], stride):
            origin, forecasters = dataset.get_time(row), {}
            for x in sites:
                forecasters[x] = models[x].create_forecaster()
            live = {x: forecasters[x].encode_live(histories[x], origin) for x in sites}
            sent = {x: live[x].embeddings for x in sites}
            for x in outputs:
                mask, predict = np.full(len(sites[x]), not isolated), forecasters[x].predict
                served = predict(live[x], gather(x, sent), mask)
                fallback = predict(live[x], gather(x, sent), mask & False)
                models[x].observe_prediction(served)
                hidden_s[0], models[x]._live_inputs._entry = 6 * 3600, None
                outage = predict(
                    forecasters[x].encode_live(histories[x], origin), gather(x, sent), mask
                )
                hidden_s[0] = 0
                frozen, online = np.maximum(served.members.values.mT, 0)
                outputs[x].append([served.values, frozen, online, (frozen + online) / 2])
                outputs[x][-1] += [fallback.values, outage.values, served.lower, served.upper]
        train(4 * hourly)
    return {name: np.nan_to_num(np.array(items)) for name, items in outputs.items()}


stride = 5 if case == "mature" else 2
for name in names.split(","):
    run, start_s = Run(name, "middle", case, "interleaved", 0, "0.3.0"), time.process_time()
    path = run.get_path(results)
    old = pickle.loads(path.read_bytes())["0.3.0"] if path.exists() else None
    totals = 0
    for backtest in load_backtests(data, results, run):
        all_labels = build_labels(backtest, omits_repeated=True)
        for site_id, new in run_backtest(backtest).items():
            item = all_labels[site_id]
            labels, known = item._labels[::stride], item.is_known[::stride]
            sudden = known & item.masks["sudden_change"][::stride]
            reference = old[site_id].values[::stride] if old else new[:, [4, 4, 5]]
            cells = [(new[:, index], reference[:, 0], known) for index in range(5)]
            cells += [(new[:, 0], reference[:, 0], sudden), (new[:, 5], reference[:, 2], known)]
            sums = [[np.abs(x - labels)[mask].sum() for x in pair] for *pair, mask in cells]
            inside = (new[:, 6] <= labels) & (labels <= new[:, 7])
            totals += np.array([*sums, [inside[known].sum(), known.sum()]])
    ratios = 100 * totals[:, 0] / totals[:, 1]
    titles = "served", "frozen", "online", "mean", "fallback", "sudden", "outage"
    figures = " ".join(
        f"{title} {ratio - 100:+.2f}" for title, ratio in zip(titles, ratios[:-1], strict=True)
    )
    print(
        f"{name:9} {case} {totals[0, 0] / totals[-1, 1]:.3f} {figures} coverage {ratios[-1]:.1f}",
        f"{time.process_time() - start_s:.0f}s",
        *(argument.rpartition("/")[2] for argument in sys.argv[5:]),
        flush=True,
    )

"""python lockstep.py NAME CASE SEED VARIANT[,VARIANT]: a run of benchmarks.accuracy.fleet, sooner.

The variants share their histories and network inputs, and no step computes the unused `typical`.
The forecasts are identical; `--check` compares them on a short schedule.
The cases without faults also get the slice `feed_outage`, and `mature` the variant `fallback`.
"""

import os
import pickle
import sys
import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import splitcast  # noqa: F401  (it configures OpenBLAS before NumPy loads it)

# isort: split
import numpy as np

from benchmarks.accuracy.fleet import CURRENT, get_result_path
from benchmarks.accuracy.runs import Run, load_backtests
from splitcast.evaluation import feeds, parallel, scores
from splitcast.evaluation.backtest import generate_forecasts, plan_jobs
from splitcast.evaluation.forecasts import stack_forecasts
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.evaluation.site_runner import BacktestSite, RunOptions
from splitcast.model.block_network import BlockNetwork
from splitcast.model.forecaster import LiveEncoding
from splitcast.model.samples import SampleReader

readers = {}


def cache_last_results(method):
    def read_inputs(reader, *arguments):
        key = (method, *(x.tobytes() if isinstance(x, np.ndarray) else x for x in arguments))
        results = vars(reader).setdefault("results", {})
        if key not in results:
            if len(results) > 4:
                del results[next(iter(results))]
            results[key] = method(reader, *arguments)
        return results[key]

    return read_inputs


def get_shared_reader(_, history):
    if not ((reader := readers.get(id(history))) and reader.is_current(history)):
        reader = readers[id(history)] = SampleReader(history)
    return reader


def apply_patches():
    LiveEncoding.typical = None
    BlockNetwork.get_reader = get_shared_reader
    SampleReader.read_live_inputs = cache_last_results(SampleReader.read_live_inputs)
    SampleReader.read_training_inputs = cache_last_results(SampleReader.read_training_inputs)


def run_site(variants, manifest, site_id, dataset, schedule, options):
    site_feeds, first_row = feeds.create_feeds(dataset), dataset.find_first_reading_row()
    local = RunOptions(replace(options.model, weights="local"), is_isolated=True)
    sites = {
        name: BacktestSite(manifest, site_id, site_feeds[0].history, item)
        for name, item in (("joint", options), ("local", local))
        if name in variants and (options.is_scored or name == "joint")
    }
    predictions = {name: [] for name in sites}
    for row, update_count in schedule.iterate_stages(dataset):
        origin = dataset.get_time(row)
        site_feeds[0].advance_to(row)
        for site in sites.values():
            site.set_origin(origin)
        for _ in range(update_count):
            if "local" in sites:
                next(local_round := sites["local"].run_round(row <= first_row))
                local_round.close()
            if "joint" in sites:
                yield from sites["joint"].run_round(row <= first_row)
            else:
                yield {}
        if options.is_scored and row in schedule.scored_rows:
            histories = [feed.advance_to(row) for feed in site_feeds]
            for name, site in sites.items():
                predictions[name].append(site.predict_conditions(histories, origin))
    return {
        name: stack_forecasts(items)
        for variant, rows in predictions.items()
        for name, items in zip((variant, "fallback"), zip(*rows, strict=True), strict=False)
    }


def run_variants(backtests, variants):
    """Yield (variant, site id, forecasts)."""
    for backtest in backtests:
        options = RunOptions(
            backtest.model,
            is_isolated="joint" not in variants,
            scores_fallback="fallback" in variants,
        )
        for job in plan_jobs(0, backtest, options, partial(run_site, variants)):
            events, router = [], parallel._Router(job, dict.fromkeys(job.programs, 0), [None])
            parallel._run_sites(job, router, SimpleNamespace(put=events.append))
            readers.clear()
            for site_id, results in events[-1].by_site.items():
                yield from ((name, site_id, item) for name, item in results.items())


def check_equality(backtests, variants):
    start = backtests[0].schedule.scored_rows.start
    schedule = BacktestSchedule(start - 30, range(start, start + 30), 100)
    backtests = [replace(backtests[0], schedule=schedule)]
    expected = {item[:2]: item[2] for item in generate_forecasts(backtests, variants, core_count=1)}
    apply_patches()
    for variant, site_id, forecasts in run_variants(backtests, variants):
        for old, new in zip(expected.pop((variant, site_id)), forecasts, strict=True):
            np.testing.assert_array_equal(new, old[:, [0, 2][: len(feeds.HIDDEN_S)]])
    assert not expected
    print("identical")


def main(name, case, seed, variants, option=""):
    data, results = (Path(os.environ[key]) for key in ("DATA_DIRECTORY", "WORK_DIRECTORY"))
    run, variants = Run(name, "last", case, "interleaved", int(seed), ""), variants.split(",")
    backtests = load_backtests(data, results, run)
    del feeds.HIDDEN_S["feed_late"]
    if backtests[0].true_dataset:
        del feeds.HIDDEN_S["feed_outage"]
    if option == "--check":
        return check_equality(backtests, variants)
    apply_patches()
    scorer = scores.Scorer(backtests, variants, omits_repeated=True)
    for result in run_variants(backtests, variants):
        scorer.add_forecasts(*result)
    for variant, sites in scorer.scores.totals.items():
        keys = {key for site in sites.values() for key in site}
        totals = {key: scorer.scores.sum_sites(variant, key) for key in keys}
        path = get_result_path(results, CURRENT, run._replace(variant=variant))
        path.write_bytes(pickle.dumps(totals | {"elapsed_s": time.process_time()}))


if __name__ == "__main__":
    main(*sys.argv[1:])

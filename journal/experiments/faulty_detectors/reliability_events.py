"""python reliability_events.py SPAN NETWORK VARIANTS: print the doubted share of true events.

Every event lasts 90 minutes. The drops are those of `benchmarks.dirty_feed.disruptions`, which
change only the target. An incident changes all quantities at 3 linked detectors at once, and a
closure sets their flows to 0.
"""

import sys
from dataclasses import replace

import numpy as np
from protocol import get_site_columns, load_backtest
from reliability_evaluation import classify_readings, get_features, parse_variant

from splitcast.evaluation.input_faults import _find_adjacent_columns

KINDS = ("region drop", "site drop", "incident", "closure")
EVENT_FACTORS = {
    "incident": {"flow": 0.6, "speed": 0.35, "occupancy": 0.6 / 0.35},
    "closure": {"flow": 0, "speed": np.nan, "occupancy": 0},
}


def add_events(backtest):
    dataset, random = backtest.dataset, np.random.default_rng(0)
    values, target = {x: y.copy() for x, y in dataset.values.items()}, dataset.parameters.target
    kinds, span = np.full(dataset.target_values.shape, -1), backtest.schedule.scored_rows
    sites = list(get_site_columns(backtest).values())
    adjacent = _find_adjacent_columns(backtest.manifest, dataset)
    stretches = [[index, *others[:2]] for index, others in enumerate(adjacent) if len(others) > 1]
    for index, start in enumerate(range(span.start, span.stop - 18, 67)):
        rows, kind = slice(start, start + 18), KINDS[index % len(KINDS)]
        if kind in EVENT_FACTORS:
            columns, factors = stretches[random.integers(len(stretches))], EVENT_FACTORS[kind]
        else:
            columns = slice(None) if kind == "region drop" else sites[random.integers(len(sites))]
            factors = {
                target: random.choice((0.1, 0.25, 0.4) if target == "flow" else (0.4, 0.55, 0.7))
            }
        for name in values.keys() & factors.keys():
            values[name][rows, columns] *= factors[name]
        kinds[rows, columns] = KINDS.index(kind)
    kinds[np.isnan(values[target])] = -1
    return replace(backtest, dataset=replace(dataset, values=values)), kinds


def main(span, network, variants):
    backtest, kinds = add_events(load_backtest(network, "mature", 0, span))
    arrays = get_features(backtest, f"{network}.events.{span}")
    for variant in variants.split(","):
        is_doubted = (
            classify_readings(backtest, arrays, *parse_variant(variant))[0][: len(kinds)] > 0.5
        )
        shares = (
            is_doubted[kinds[: len(is_doubted)] == index].mean() for index in range(len(KINDS))
        )
        print(
            "events",
            span,
            network,
            variant,
            *(f"{x}: {y:.1%}" for x, y in zip(KINDS, shares, strict=True)),
        )


if __name__ == "__main__":
    main(*sys.argv[1:])

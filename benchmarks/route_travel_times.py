"""Scores the travel times of routes against those that the measured speeds give.

    python -m benchmarks.route_travel_times DATASET_DIRECTORY --speed-unit mph [--target speed]

The directory has readings.npz and the topology contiguous/. It runs a short joint backtest. The
routes are random paths along one site's links, and each detector stands for 800 m.
"""

import argparse
import json
import random
from collections import defaultdict
from pathlib import Path

import numpy as np
from msgspec.structs import astuple

from splitcast.evaluation.backtest import generate_forecasts, load_inputs
from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.schedule import build_schedule
from splitcast.model.config import ModelConfig
from splitcast.schema.quantities import HORIZONS_MIN, METERS_PER_SECOND
from splitcast.schema.time_grid import compute_label_spans
from splitcast.server import travel_times

SEGMENT_LENGTH_M = 800.0
ROUTE_DETECTOR_COUNTS, ROUTES_PER_COUNT = (3, 8, 16), 10
ORIGIN_STRIDE = 3


def run_short_backtest(directory, target, day_count):
    """Return the dataset, the links, the origins, and each site's detectors and forecasts."""
    manifest, dataset = load_inputs(directory / "contiguous", directory / "readings.npz", target)
    row_count = min(day_count * 86_400 // dataset.parameters.interval_s, dataset.row_count)
    dataset = dataset.select_rows(0, row_count)
    schedule = build_schedule(row_count, "last", initial_updates=1000, updates_per_hour=24)
    backtest = Backtest(manifest, dataset, schedule, ModelConfig())
    sites = [
        (manifest.sites[site_id].detectors, forecasts)
        for _, site_id, forecasts in generate_forecasts([backtest], ["joint"], core_count=1)
    ]
    return dataset, manifest.links, schedule.scored_rows, sites


def draw_routes(detector_ids, links, generator):
    """Yield lists of indexes into `detector_ids`."""
    indexes, successors = {key: index for index, key in enumerate(detector_ids)}, {}
    for source, target, _ in map(astuple, links):
        if source in indexes and target in indexes:
            successors.setdefault(indexes[source], []).append(indexes[target])
    for count in ROUTE_DETECTOR_COUNTS:
        routes = set()
        for _ in range(100 * ROUTES_PER_COUNT):
            route = [generator.randrange(len(detector_ids))]
            while len(route) < count and (
                choices := [index for index in successors.get(route[-1], ()) if index not in route]
            ):
                route.append(generator.choice(choices))
            if len(route) == count and len(routes) < ROUTES_PER_COUNT:
                routes.add(tuple(route))
        yield from map(list, sorted(routes))


def measure_travel_times(speeds_m_s, departure_times_s, interval_s):
    """Drive at the measured [row, segment] speeds. This shares no code with the product."""
    times_s = departure_times_s
    for column in np.maximum(speeds_m_s, 1).T:
        rows = np.nan_to_num(times_s // interval_s, nan=len(column)).astype(int)
        speeds = np.append(column, np.nan)[np.minimum(rows, len(column))]
        times_s = times_s + SEGMENT_LENGTH_M / speeds
    return times_s - departure_times_s


def collect_trips(dataset, links, origins, sites, speed_unit):
    """Return arrays [trip, horizon] by name."""
    interval_s, factor = dataset.parameters.interval_s, METERS_PER_SECOND[speed_unit]
    horizon_times_s = [sum(span) / 2 for span in compute_label_spans(interval_s)]
    rows, generator, trips = np.array(origins)[::ORIGIN_STRIDE], random.Random(0), defaultdict(list)
    for detector_ids, forecasts in sites:
        measured = dataset.select_detectors(detector_ids).values["speed"] * factor
        is_target = dataset.parameters.target == "speed"
        speeds = (forecasts.values if is_target else forecasts.speed)[::ORIGIN_STRIDE, 0]
        congestion = forecasts.congestion[::ORIGIN_STRIDE, 0]
        for route in draw_routes(detector_ids, links, generator):
            lengths_m = np.full(len(route), SEGMENT_LENGTH_M)
            results = [
                travel_times.compute_travel_times(
                    lengths_m, speed[route], speed_unit, probability[route], horizon_times_s
                )
                for speed, probability in zip(speeds, congestion, strict=True)
            ]
            seconds, risks = map(np.array, zip(*results, strict=True))
            departures_s = rows[:, None] * interval_s + np.array(horizon_times_s)
            current = (lengths_m / np.maximum(measured[rows - 1][:, route], 1)).sum(axis=1)
            values = {
                "measured": measure_travel_times(measured[:, route], departures_s, interval_s),
                "forecast": seconds,
                "risk": risks,
                "speeds_at_departure": (SEGMENT_LENGTH_M / factor / speeds[:, route]).sum(axis=1),
                "current_speeds": current[:, None].repeat(len(HORIZONS_MIN), axis=1),
            }
            for name, array in values.items():
                trips[name].append(array)
    arrays = {name: np.concatenate(parts) for name, parts in trips.items()}
    is_known = np.isfinite(list(arrays.values())).all(axis=(0, 2))
    return {name: array[is_known] for name, array in arrays.items()}


def score_trips(trips):
    measured, times = trips["measured"], travel_times.TravelTimes(trips["forecast"], trips["risk"])
    is_covered = (times.compute_bound(travel_times.LOWER_COEFFICIENTS) <= measured) & (
        measured <= times.compute_bound(travel_times.UPPER_COEFFICIENTS)
    )
    errors = {
        name: (100 * np.abs(trips[name] / measured - 1)).mean(axis=0).round(2).tolist()
        for name in ("forecast", "speeds_at_departure", "current_speeds")
    }
    return {
        "trip_count": len(measured),
        "error_percent": errors,
        "coverage": is_covered.mean(axis=0).round(3).tolist(),
        "coverage_at_risk": round(float(is_covered[trips["risk"] > 0.2].mean()), 3),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--target", choices=["flow", "speed"], default="flow")
    parser.add_argument("--speed-unit", choices=METERS_PER_SECOND, required=True)
    parser.add_argument("--days", type=int, default=20, help="of which the last fifth is scored")
    arguments = parser.parse_args()
    backtest = run_short_backtest(arguments.directory, arguments.target, arguments.days)
    print(json.dumps(score_trips(collect_trips(*backtest, arguments.speed_unit))))


if __name__ == "__main__":
    main()

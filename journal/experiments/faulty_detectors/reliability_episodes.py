"""python reliability_episodes.py FIRST_SEED STOP_SEED: write pretraining episodes, one site each.

Faults are only of the five kinds of `evaluate --case corrupt`. Negatives are the corpus as it is,
with its real jams, the simulator's incidents, and added incidents, storms and closures.
"""

import pickle
import sys

import numpy as np
from protocol import WORK_DIRECTORY
from reliability_features import CALIBRATION_DAYS, build_features, compute_residuals, compute_slots
from scipy.ndimage import uniform_filter1d

from pretraining.augmentation import draw_log_uniform, merge_intervals, vary_speeds, vary_volume
from pretraining.motorway import simulate_motorways
from pretraining.networks import RoadNetwork, read_corpus
from splitcast.evaluation.input_faults import KNOWN_KINDS

TASKS = [
    *[("PEMS03", "flow"), ("PEMS07", "flow"), ("PEMS-BAY", "speed"), ("Seattle", "speed")] * 3,
    *[("Portland", "flow"), ("simulated0", "flow"), ("simulated1", "speed")] * 2,
    *[("Portland", "speed"), ("Guangzhou", "speed"), ("Melbourne", "flow"), ("Aarhus", "flow")],
    *[("simulated1", "flow"), ("PEMS03", "flow"), ("PEMS03", "flow")],
]
DAY_COUNT, REGION_SIZE, SITE_SIZE = 28, 72, 24


def load_networks():
    path = WORK_DIRECTORY / "networks.pickle"
    if not path.exists():
        networks = read_corpus(WORK_DIRECTORY / "corpus.zip")
        for seed in range(2):
            item = simulate_motorways(seed)
            values = {x: merge_intervals(y.repeat(2, 0), 5) for x, y in item.values.items()}
            values["flow"] = np.rint(2.5 * values["flow"])
            networks[f"simulated{seed}"] = RoadNetwork(item.start, 300, values, item.links)
        path.write_bytes(pickle.dumps(networks))
    return pickle.loads(path.read_bytes())


def select_region(random, network):
    """Return detectors in depth-first order, so that consecutive ones mostly share a road."""
    detector_count = next(iter(network.values.values())).shape[1]
    adjacent = [[] for _ in range(detector_count)]
    for link in network.links:
        adjacent[int(link.from_detector)].append(int(link.to_detector))
        adjacent[int(link.to_detector)].append(int(link.from_detector))
    ordered, stack = {}, random.permutation(detector_count).tolist()
    while len(ordered) < REGION_SIZE:
        if (index := stack.pop()) not in ordered:
            ordered[index] = None
            stack += adjacent[index]
    return list(ordered)


def add_occupancy(random, values):
    """Density, with an effective vehicle length that varies from interval to interval."""
    flow, speed = values["flow"], values["speed"]
    noise = (
        random.standard_normal(flow.shape) * draw_log_uniform(random, 0.2, 1) / np.sqrt(flow + 1)
    )
    hourly = random.standard_normal((len(flow) // 12, flow.shape[1])).repeat(12, 0)
    exponent = random.uniform(0.7, 1.2, flow.shape[1])
    values["occupancy"] = np.float32(flow / speed**exponent * np.exp(noise + 0.03 * hourly))


def add_covariates(random, values):
    """Invent a free-flow speed and an occupancy for real flows. Both have errors of their own."""
    flow = values["flow"]
    slow = uniform_filter1d(random.standard_normal(flow.shape), 12, 0) * draw_log_uniform(
        random, 0.02, 0.15
    )
    loads = flow / np.nanquantile(flow[::7], 0.95, 0)
    values["speed"] = np.float32(
        65 * np.exp(slow + 0.01 * random.standard_normal(flow.shape) - 0.1 * loads**2)
    )
    add_occupancy(random, values)


def add_covariate_errors(random, values, target, day_rows):
    """The target stays right, so a disagreement of the quantities alone proves nothing."""
    for _ in range(REGION_SIZE * 2):
        start, column = random.integers(DAY_COUNT * day_rows), random.integers(REGION_SIZE)
        rows = slice(start, start + int(draw_log_uniform(random, 0.5, 48) * day_rows / 24))
        readings = values[random.choice([x for x in values if x != target])][rows, column]
        readings *= np.exp(random.normal(0, 0.3))


def add_level_changes(random, values, day_rows):
    """Flow and occupancy change together, as when a lane closes. The product follows that today."""
    for _ in range(REGION_SIZE):
        start, first = random.integers(DAY_COUNT * day_rows), random.integers(REGION_SIZE)
        rows = slice(start, start + int(draw_log_uniform(random, 1, 96) * day_rows / 24))
        cells, factor = (
            np.s_[rows, first : first + random.choice([1, 1, 3])],
            random.lognormal(0, 0.6),
        )
        values["flow"][cells] = np.rint(values["flow"][cells] * factor)
        values["occupancy"][cells] *= factor


def add_real_events(random, values, day_rows):
    """Change the true values. Return the cells of the events."""
    row_count = DAY_COUNT * day_rows
    is_event = np.zeros((row_count, REGION_SIZE), bool)
    for kind in ["incident"] * 70 + ["closure"] * 6 + ["storm"] * 4:
        length = max(
            int(draw_log_uniform(random, 0.4, 3 if kind == "incident" else 8) * day_rows / 24), 2
        )
        start = random.integers(row_count - length)
        rows, ages = (
            slice(start, start + length),
            np.arange(1, length + 1)[:, None] * 288 / day_rows,
        )
        distances = np.abs(np.arange(REGION_SIZE) - random.integers(REGION_SIZE))
        reach = REGION_SIZE * 9 if kind == "storm" else draw_log_uniform(random, 1.5, 6)
        delays = (
            distances * random.uniform(0, 1.5) * (kind == "incident") * random.random(REGION_SIZE)
        )
        onset = (ages - delays * 2) / draw_log_uniform(random, 0.7, 4)
        strength = np.minimum(onset, ages[::-1] / draw_log_uniform(random, 1, 5)).clip(0, 1)
        strength = strength * (1.5 - distances / reach).clip(0, 1)
        if kind != "closure":
            strength *= random.uniform(0.8, 1.1, REGION_SIZE)
            strength *= 1 + 0.1 * (kind == "incident") * random.standard_normal(strength.shape)
        flow_drop, speed_drop = {
            "incident": (random.uniform(0.1, 0.7), random.uniform(0.3, 0.8)),
            "closure": (1, 0),
            "storm": (
                random.choice([-0.5, 1, 1]) * random.uniform(0.15, 0.8),
                random.uniform(0, 0.55),
            ),
        }[kind]
        flow = (1 - flow_drop * strength).clip(0)
        speed = (1 - speed_drop * strength).clip(0.08)
        if kind == "incident" and random.random() < 0.5:  # free flow downstream of the incident
            speed[:, distances.argmin() + 1 :] = 1
        factors = {
            "flow": flow,
            "speed": np.where(flow > 0, speed, np.nan),
            "occupancy": flow / speed,
        }
        for name, array in values.items():
            scaled = array[rows] * factors[name]
            array[rows] = (
                np.where(array[rows] % 1 == 0, np.rint(scaled), scaled)
                if name == "flow"
                else scaled
            )
        is_event[rows] |= strength > 0.3
    return is_event


def add_faults(random, truth, target, day_rows, share, own):
    values = {name: array.copy() for name, array in truth.items()}
    is_wrong = np.zeros(truth[target].shape, bool)
    while is_wrong.mean() < share:
        start, first = random.integers(len(is_wrong)), random.integers(REGION_SIZE)
        rows = slice(start, start + int(draw_log_uniform(random, 1, 24) * day_rows / 24))
        kind = random.choice(KNOWN_KINDS)
        sources = columns = np.arange(3) + first // 3 * 3 if random.random() < 0.2 else [first]
        if kind == "swap":
            site = own if first in own else np.setdiff1d(np.arange(REGION_SIZE), own)
            columns = [first, random.choice(site[site // 3 != first // 3])]
            sources = columns[::-1]
        for name, array in truth.items():
            readings = array[rows, sources]
            if kind == "stuck":
                readings = readings[np.isfinite(readings).argmax(0), np.arange(len(columns))]
            elif kind == "zero":
                readings = 0
            elif kind != "swap" and name == target:
                readings = readings * (0.5 if kind == "half" else 2)
                readings = np.rint(readings) if name == "flow" else readings
            values[name][rows, columns] = readings
        is_wrong[rows, columns] = True
    return {x: np.where(np.isnan(truth[x]), np.nan, values[x]) for x in values}, is_wrong


def build_episode(networks, seed, has_events=True):
    random = np.random.default_rng(seed)
    name, target = TASKS[seed % len(TASKS)]
    network = networks[name]
    day_rows = 86400 // network.interval_s
    first_day = random.integers(len(network.values[target]) // day_rows - DAY_COUNT + 1)
    rows, columns = (
        slice(first_day * day_rows, (first_day + DAY_COUNT) * day_rows),
        select_region(random, network),
    )
    truth = {key: array[rows][:, columns] for key, array in network.values.items()}
    if name.startswith("simulated") and random.random() < (0.8 if target == "flow" else 0.2):
        add_occupancy(random, truth)
    if "speed" in truth:
        truth["speed"] = np.float32(vary_speeds(random, truth["speed"]))
    if len(truth) == 1 and target == "flow" and random.random() < 0.4:
        truth["flow"] = np.float32(vary_volume(random, truth["flow"]))
    if name in ("PEMS03", "PEMS07") and random.random() < 0.5:
        add_covariates(random, truth)
    if len(truth) > 1:
        add_covariate_errors(random, truth, target, day_rows)
    if len(truth) == 3 and has_events:
        add_level_changes(random, truth, day_rows)
    is_event = (
        add_real_events(random, truth, day_rows)
        if has_events
        else np.zeros(truth[target].shape, bool)
    )
    is_missing = random.random((DAY_COUNT * 12, REGION_SIZE)).repeat(day_rows // 12, 0) < 0.02
    if random.random() < 0.2:  # a feed of the peak hours only
        hours = np.arange(len(is_missing)) % day_rows * 24 / day_rows
        is_missing[
            (hours < random.uniform(5, 8))
            | (hours > random.uniform(19, 23))
            | (np.abs(hours - 12.5) < random.uniform(0, 2))
        ] = True
    for array in truth.values():
        array[is_missing] = np.nan
    groups = np.arange(REGION_SIZE).reshape(-1, 3)
    groups = groups if random.random() < 0.25 else random.permutation(groups)
    own, others = groups[: SITE_SIZE // 3].ravel(), groups[SITE_SIZE // 3 :]
    values, is_wrong = add_faults(
        random, truth, target, day_rows, random.choice([0.03, 0.1, 0.15]), own
    )
    weekday = (network.start // 86400 + first_day + 3) % 7
    region = compute_residuals(values[target], day_rows, weekday)
    features, residuals, peer_median = build_features(
        {key: array[:, own] for key, array in values.items()},
        target,
        day_rows,
        weekday,
        compute_slots(region.residual, others),
        type(region)(*(item[..., own] for item in region)),
    )
    true_residual = np.log(truth[target][:, own] + residuals.offset) - residuals.profile
    extras = [
        is_wrong[:, own],
        is_event[:, own],
        true_residual,
        residuals.residual,
        peer_median,
        residuals.spread,
        residuals.profile - residuals.high,
    ]
    episode = np.concatenate([features, np.stack(extras, 2, dtype="f4")], 2)
    return episode[CALIBRATION_DAYS * day_rows :].swapaxes(0, 1).astype("f2", order="C")


if __name__ == "__main__":
    corpus, directory = load_networks(), WORK_DIRECTORY / "episodes"
    directory.mkdir(exist_ok=True)
    for episode_seed in range(*map(int, sys.argv[1:3])):
        # Odd seeds have no added events, for the ablation.
        np.save(
            directory / f"{episode_seed}.npy",
            build_episode(corpus, episode_seed, episode_seed % 2 == 0),
        )

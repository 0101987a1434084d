"""python slot_leakage.py SPAN NETWORK SEED CASE DESIGNS: attack designs saved by slot_training.

The neighbor knows the encoder, each message's pooling weights, its own readings and 3,000 earlier
rows of the site. It fits a Gaussian to the site's per-detector channels at three consecutive rows,
and conditions it on every version of those rows that it received. That includes all differencing.

    clean       every detector reports
    dead        the dead detectors of `evaluate --case faulty`
    dropout     and 5% of the others stop after the attacked row; only those are scored
    late        `dead`, and 5% are missing in the live message but not in its replay;
                only those are scored
    simulated   `clean`, and 8 replays of the row, each with 25% of the detectors hidden at random
    changing    `clean`, and the row is replayed under 4 successive groupings or trained poolings
    colluding   `clean`, and all neighbors share their messages, but not their readings
"""

import json
import pickle
import sys

import numpy as np
import torch
from protocol import WORK_DIRECTORY, get_site_columns, load_backtest
from slot_cache import describe_sender
from slot_groups import (
    RULES,
    build_correlated_groups,
    compute_road_distances,
    pool_fixed,
    pool_trained,
)
from slot_training import encode_detectors, parse_design

from splitcast.evaluation.feeds import Feed
from splitcast.evaluation.input_faults import remove_readings
from splitcast.model.features import FEATURES, build_inputs
from splitcast.model.samples import SampleReader
from splitcast.model.split_network import SplitNetwork
from splitcast.model.window import TRAINING_LAGS, read_window

KNOWN_COUNT, HELD_OUT_COUNT, ATTACKED_COUNT = 3000, 1008, 250
ROUNDING_VARIANCE = 0.25**2 / 12
NEWEST = FEATURES["past_deviations"].start


def get_site_features(backtest, span, name):
    """Return the rows, and the encoder's features [row, detector, feature] of the first 2 sites."""
    path = WORK_DIRECTORY / f"attacked.{span}.{name}"
    if not path.exists():
        dataset, stop = backtest.dataset, backtest.schedule.scored_rows.stop
        rows = np.flatnonzero(np.isfinite(dataset.target_values[: stop - 12]).mean(1) > 0.8) + 1
        rows, features = rows[-KNOWN_COUNT - HELD_OUT_COUNT :], []
        for site_id in list(backtest.manifest.sites)[:2]:
            layout = SplitNetwork(backtest.manifest, site_id, backtest.model).layout
            reader = SampleReader(Feed(backtest.select_sites(site_id)).advance_to(stop), layout)
            target, parts = dataset.parameters.target, []
            for chunk in dataset.get_time(rows).reshape(-1, 12):
                window = read_window(reader, target, chunk, TRAINING_LAGS)
                inputs = build_inputs(window, reader.get_levels(target), 1)
                parts.append(describe_sender(inputs, reader, backtest.model)["encoder_features"])
            features.append(np.float32(np.concatenate(parts)))
        path.write_bytes(pickle.dumps((rows, features)))
    return pickle.loads(path.read_bytes())


def stack_lags(values):
    return np.hstack([np.roll(values, -lag, 0).reshape(len(values), -1) for lag in (-1, 0, 1)])


class Attack:
    def __init__(self, channels, targets, own):
        """channels is [row, detector, 2]. `own` has the deviations of the neighbor's detectors."""
        self.size, state = channels.shape[1], stack_lags(channels)
        design = np.hstack([np.ones((len(own), 1)), stack_lags(np.tanh(own / 3))])
        joint, known = np.hstack([state, targets]).astype(float), design[:KNOWN_COUNT]
        gram = known.T @ known + 30 * np.eye(design.shape[1])
        self.residuals = joint - design @ np.linalg.solve(gram, known.T @ joint[:KNOWN_COUNT])
        self.covariance = np.cov(self.residuals[:KNOWN_COUNT].T)
        self.state = state

    def compute_errors(self, row, versions):
        """versions is a list of (lag index, pooling). Return [noise level, detector]."""
        pooling = np.vstack([np.kron(np.eye(3)[lag], weights) for lag, weights in versions])
        pooling = np.array(list({x.tobytes(): x for x in pooling if x.any()}.values()))
        errors, count = self.residuals[row, -self.size :], self.state.shape[1]
        if not len(pooling):
            return np.stack([errors] * 2)
        matrix = np.kron(pooling, np.eye(2))
        sent = matrix @ self.state[row]
        innovation = matrix @ self.residuals[row, :count] + np.rint(4 * sent) / 4 - sent
        products = matrix @ self.covariance[:count]
        gram, noise = products[:, :count] @ matrix.T, ROUNDING_VARIANCE * np.eye(len(matrix))
        return np.stack(
            [
                errors - np.linalg.solve(gram + x * noise, innovation) @ products[:, count:]
                for x in (1, 4)
            ]
        )


def measure_site(backtest, site_index, features, rows, design, state, is_dead):
    groups, senders, encoder, snapshots = state
    observer_index, random = 1 - site_index, np.random.default_rng(0)
    detectors = list(backtest.manifest.sites.values())[site_index].detectors
    distances, size = compute_road_distances(backtest.manifest, detectors), len(detectors)
    weights = {name: item[site_index].detach() for name, item in encoder.items()}
    channels = encode_detectors(weights, torch.from_numpy(features[site_index])[None])[0].numpy()
    targets = features[site_index][..., NEWEST]
    attack = Attack(channels, targets, features[observer_index][..., NEWEST])
    edges = [tuple(x) for x in (senders == site_index).nonzero().tolist()]
    edge = next(x for x in edges if x[0] == observer_index)

    def compute_pooling(is_live, edge=edge, version=None):
        membership = groups[edge[0]][edge[1]]
        if design["groups"] == "single":
            return membership * is_live
        if design["pooling"]:
            logits = snapshots[-1 if version is None else version][edge][:, :size]
            return pool_trained(logits, torch.from_numpy(is_live[None]).float(), design["cap"])[
                0
            ].numpy()
        if version is not None and design["groups"] == "correlated":
            membership = regroupings[version]
        if design["rule"] == "fixed":
            return pool_fixed(membership, is_live[None])[0]
        return RULES[design["rule"]](membership, is_live[None], distances)[0]

    regroupings = [  # from sliding windows of about a week
        build_correlated_groups(
            np.nan_to_num(np.corrcoef(channels[x : x + 2000, :, 0].T)),
            len(groups[edge[0]][edge[1]]),
        )
        for x in (0, 333, 666, 1000)
    ]
    results = {}
    for row in np.linspace(KNOWN_COUNT + 1, len(rows) - 2, ATTACKED_COUNT).astype(int):
        is_present = features[site_index][row, :, FEATURES["missing"].start] < 0.5
        is_live = is_present & ~is_dead[rows[row] - 1]
        is_chosen = is_live & (random.random(size) < 0.05)
        whole, live, reduced = map(compute_pooling, (is_present, is_live, is_live & ~is_chosen))
        clean, dead = ([(lag, x) for lag in range(3)] for x in (whole, live))
        scenarios = {
            "clean": (clean, is_present),
            "dead": (dead, is_live),
            "dropout": ([*dead[:2], (2, reduced)], is_chosen),
            "late": ([*dead, (1, reduced)], is_chosen),
            "simulated": (
                clean
                + [
                    (1, compute_pooling(is_present & (random.random(size) > 0.25)))
                    for _ in range(8)
                ],
                is_present,
            ),
            "changing": (
                clean + [(1, compute_pooling(is_present, version=x)) for x in range(4)],
                is_present,
            ),
            "colluding": (clean + [(1, compute_pooling(is_present, x)) for x in edges], is_present),
        }
        for name, (versions, is_scored) in scenarios.items():
            errors = [
                attack.residuals[row, -size:],
                *attack.compute_errors(row, versions),
                targets[row],
            ]
            results.setdefault(name, []).append(np.where(is_scored, errors, np.nan))
    return {name: np.array(item) for name, item in results.items()}


def summarize_errors(errors):
    """[row, (unaided, 2 attacks, target), detector] -> percent of the unaided MAE that is removed.

    The second value is that of the most exposed tenth of the detectors.
    """
    is_scored = np.isfinite(errors[:, 0])
    totals = np.nansum(np.abs(errors), 0)
    best = totals[1 + totals[1:3].sum(1).argmin()]
    by_detector = (1 - best / (totals[0] + 1e-9))[is_scored.sum(0) >= 50]
    worst = np.quantile(by_detector, 0.9) if len(by_detector) else np.nan
    return [round(100 * float(x), 1) for x in (1 - best.sum() / totals[0].sum(), worst)]


def main(span, name, seed, case, designs):
    backtest = load_backtest(name, "mature", int(seed), span)
    rows, features = get_site_features(backtest, span, name)
    is_dead, columns = (
        remove_readings(backtest.manifest, backtest.dataset)[1],
        list(get_site_columns(backtest).values()),
    )
    for text in designs.split(","):
        run = [span, name, int(seed), case, text]
        state = torch.load(
            WORK_DIRECTORY / f"encoder.{'.'.join(map(str, run))}.pt", weights_only=False
        )
        sites = [
            measure_site(
                backtest,
                index,
                features,
                rows,
                parse_design(text),
                state,
                is_dead[:, columns[index]],
            )
            for index in range(2)
        ]
        result = {
            key: summarize_errors(np.concatenate([x[key] for x in sites], 2)) for key in sites[0]
        }
        print(*run, result)
        with (WORK_DIRECTORY / "leakage.jsonl").open("a") as file:
            file.write(json.dumps([run, result]) + "\n")


if __name__ == "__main__":
    main(*sys.argv[1:])

"""Sends 4 slots per edge, each a mixture of the product's 16 (journal/slot-count.md).

    POOLING=trained NETWORK=METR-LA DATA=... RESULTS=... python trained_pooling.py evaluate CASE
    POOLING=trained NETWORK=METR-LA DATA=... RESULTS=... python trained_pooling.py leakage CASE...

POOLING is `product` (16 slots), `correlated` (4 frozen sets of the slots that correlate most in the
first 60% of the readings) or `trained` (starts from those, and follows the returned gradients).
The mixture is computed from the 16 slots as they would be sent, so no number of versions of one
past time tells a neighbor more than those do. The variables also reach the worker processes.
"""

import os
import sys
from functools import cache
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.accuracy import fleet
from benchmarks.accuracy.runs import Run, load_backtests
from splitcast.evaluation.leakage import measure_leakage
from splitcast.evaluation.site_runner import RunOptions
from splitcast.model import forecaster, quantity_model, site_layout
from splitcast.model.edge_layout import SLOT_COUNT
from splitcast.model.network import CHANNEL_COUNT, LIVE_CHANNEL_COUNT

POOLING, NETWORK = os.environ["POOLING"], os.environ["NETWORK"]
DATA, RESULTS = Path(os.environ["DATA"]), Path(os.environ["RESULTS"])
SENT_COUNT = 4
MEMBER_LOGIT = 3.0  # of a slot in its initial set, which then has 87% of the weight
LEARNING_RATE = 0.01
FLAG_START = SLOT_COUNT * CHANNEL_COUNT
LEAKAGE_DAYS, LEAKAGE_UPDATE_COUNT = 14, 3000


@cache
def load_clean_backtest():
    return load_backtests(DATA, RESULTS, Run(NETWORK, "last", "mature", "interleaved", 0, ""))[0]


@cache
def choose_sets(groups):
    """Return [SENT_COUNT, SLOT_COUNT]: a partition into equal sets with high correlations."""
    backtest = load_clean_backtest()
    day_count = backtest.schedule.training_row_count // 288
    days = backtest.dataset.target_values[: day_count * 288].reshape(day_count, 288, -1)
    deviations = np.nan_to_num((days - np.nanmean(days, 0)) / np.nanmean(days, (0, 1)))
    is_member = np.float32([np.isin(backtest.dataset.detector_ids, group) for group in groups])
    correlations = np.nan_to_num(np.corrcoef(is_member @ deviations.reshape(-1, days.shape[2]).T))
    sets = np.arange(SLOT_COUNT) % SENT_COUNT
    for first, second in np.random.default_rng(0).integers(SLOT_COUNT, size=(3000, 2)):
        swapped = sets.copy()
        swapped[[first, second]] = sets[[second, first]]
        sets = max(sets, swapped, key=lambda item: correlations[item[:, None] == item].sum())
    return sets == np.arange(SENT_COUNT)[:, None]


def get_slots(embeddings):
    return embeddings[..., :FLAG_START].reshape(*embeddings.shape[:2], SLOT_COUNT, CHANNEL_COUNT)


class Mixer:
    """The pooling weights [neighbor, SENT_COUNT, SLOT_COUNT] of one site and quantity."""

    def __init__(self, sent_groups):
        is_member = np.array(list(map(choose_sets, sent_groups)))
        self._logits = np.where(is_member, 0, -MEMBER_LOGIT if POOLING == "trained" else -np.inf)
        self._momentum, self._variance = np.zeros((2, *is_member.shape))
        self._update_count = 0

    def compute_shares(self, slots):
        """Return [neighbor, row, SENT_COUNT, SLOT_COUNT, channel] of the slots that are present."""
        scores = np.exp(self._logits)[:, None, :, :, None] * (slots != 0)[:, :, None]
        return scores / (scores.sum(3, keepdims=True) + 1e-12)

    def mix_slots(self, embeddings):
        slots = get_slots(embeddings)
        mixed = np.zeros_like(slots)
        mixed[:, :, :SENT_COUNT] = (self.compute_shares(slots) * slots[:, :, None]).sum(3)
        return np.concatenate(
            [mixed.reshape(*slots.shape[:2], -1), embeddings[..., FLAG_START:]], 2
        )

    def backpropagate(self, embeddings, gradient):
        """Update the weights by Adam, and return the gradient of the unmixed `embeddings`."""
        slots, result = get_slots(embeddings), np.zeros_like(gradient)
        shares = self.compute_shares(slots)
        weighted = shares * get_slots(gradient)[:, :, :SENT_COUNT, None]
        result[..., :FLAG_START] = weighted.sum(2).reshape(*slots.shape[:2], -1)
        if POOLING == "trained" and gradient.any():
            centered = slots[:, :, None] - (shares * slots[:, :, None]).sum(3, keepdims=True)
            term = (weighted * centered)[..., :LIVE_CHANNEL_COUNT].sum((1, 4))
            self._update_count += 1
            self._momentum += 0.1 * (term - self._momentum)
            self._variance += max(0.002, 1 / self._update_count) * (term**2 - self._variance)
            self._logits -= LEARNING_RATE * self._momentum / (np.sqrt(self._variance) + 1e-12)
        return result


def get_mixer(network, quantity):
    if quantity not in network.layout.mixers:
        network.layout.mixers[quantity] = Mixer(network.layout.sent_groups)
    return network.layout.mixers[quantity]


def wrap_method(owner, name):
    original = getattr(owner, name)
    return lambda wrapper: setattr(owner, name, lambda *items: wrapper(original, *items))


class MixedBatch(quantity_model.EncodedBatch, frozen=True, eq=False):
    unmixed: object = None


def install_mixers():
    @wrap_method(site_layout.SiteLayout, "__init__")
    def create_layout(original, layout, manifest, site_id, partition, edges, *others):
        original(layout, manifest, site_id, partition, edges, *others)
        layout.sent_groups = [edges[key].sent for key in manifest.sites[site_id].neighbors]
        layout.mixers = {}

    @wrap_method(site_layout.BlockLayout, "compute_closeness")
    def compute_closeness(original, layout):
        """The receiver is granted the initial sets, but not the trained weights."""
        closeness = original(layout)
        for start in range(0, len(layout.slots), SLOT_COUNT):
            rows = closeness[:, len(layout.detector_ids) + start :][:, :SLOT_COUNT]
            is_member = choose_sets(layout.slots[start : start + SLOT_COUNT])
            rows[:, :SENT_COUNT] = (rows[:, None] * is_member[:, :, None]).max(2)
            rows[:, SENT_COUNT:] = 0
        return closeness

    @wrap_method(quantity_model.QuantityModel, "encode_batch")
    def encode_batch(original, model, *arguments):
        batch = original(model, *arguments)
        mixed = get_mixer(model._network, model.quantity).mix_slots(batch.embeddings)
        fields = msgspec.structs.asdict(batch) | {"embeddings": mixed}
        return MixedBatch(**fields, unmixed=batch.embeddings.copy())

    @wrap_method(quantity_model.QuantityModel, "_backpropagate_returned")
    def backpropagate_returned(original, model, returned):
        mixer = get_mixer(model._network, model.quantity)
        return original(
            model, [(x, mixer.backpropagate(x.unmixed, y), *z) for x, y, *z in returned]
        )

    @wrap_method(forecaster.Forecaster, "_encode_chunks")
    def encode_chunks(original, item, quantity, chunks):
        return get_mixer(item._network, quantity).mix_slots(original(item, quantity, chunks))


def print_leakage(case_names):
    backtest = load_clean_backtest()
    dataset = backtest.dataset.select_rows(0, LEAKAGE_DAYS * 288)
    options = RunOptions(backtest.model)
    report = measure_leakage(
        backtest.manifest, dataset, options, LEAKAGE_UPDATE_COUNT, case_names=case_names
    )
    for name, result in report["cases"].items():
        for attack in ("no_known_readings", "one_known_day", "known_encoder"):
            errors = {key: round(item["mae"], 4) for key, item in result[attack].items()}
            print(POOLING, NETWORK, name, attack, errors)


fleet.omit_conditions()
if POOLING != "product":
    install_mixers()

if __name__ == "__main__":
    command, *cases = sys.argv[1:]
    if command == "leakage":
        print_leakage(tuple(cases))
    else:
        run = Run(NETWORK, "last", cases[0], "interleaved", 0, "joint")
        fleet.execute_run(DATA, RESULTS, POOLING, run)

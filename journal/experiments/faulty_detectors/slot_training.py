"""python slot_training.py SPAN NETWORK SEED CASE DESIGNS: train on cached trunk outputs.

This is the product's encoder and two members in PyTorch, from the shipped weights. DESIGNS is a
list such as `groups=road,groups=correlated:slots=4:pooling=1`. All sites must be neighbors.
"""

import json
import pickle
import sys

import numpy as np
import torch
from protocol import WORK_DIRECTORY
from slot_groups import (
    RULES,
    build_correlated_groups,
    build_road_groups,
    compute_road_distances,
    pool_fixed,
    pool_trained,
)
from torch.nn.functional import pad

from splitcast.model.correlations import build_pairs, get_slot_signals, sum_products
from splitcast.model.network import _ENCODER_SHORTCUT, HEAD_COUNT
from splitcast.model.parameters import load_pretrained_weights, select_member
from splitcast.model.road_graph import compute_closeness

DEFAULTS = {
    "groups": "road",  # "correlated", "single" (no pooling), or "local" (the control)
    "size": 3,
    "slots": 0,  # correlated groups have this count if it is set, and else this size
    "rule": "fixed",  # or a key of RULES
    "dead": 0,  # 1 hides detectors in the receiver's training rows, but not in what it sends
    "encoder": 1,  # 0 returns no gradient
    "pooling": 0,  # 1 trains each edge's pooling by returned gradients, and 2 one for all edges
    "cap": 3,  # no trained pooling weight exceeds its reciprocal
    "channels": 6,  # that are sent: 2 learned ones, then 4 expectations
    "steps": 1000,
    "rate": 1e-3,
    "pooling_rate": 0.04,
}
BATCH_SIZE, SNAPSHOT_COUNT = 12, 4


def parse_design(text):
    items = (item.split("=") for item in text.split(":"))
    return DEFAULTS | {key: type(DEFAULTS[key])(value) for key, value in items}


def convert_weights(weights, part):
    return {name: torch.tensor(item) for name, item in select_member(weights, part).items()}


def apply_matrix(matrix, values):
    """[site or none, output, input] x [site, row, detector, input]"""
    return (values.flatten(1, 2) @ matrix.mT).unflatten(1, values.shape[1:3])


def encode_detectors(weights, features):
    hidden = torch.cat([apply_matrix(weights["hidden"], features).relu(), features], -1)
    shortcut = features @ torch.tensor(_ENCODER_SHORTCUT).T
    return 2 * torch.tanh(apply_matrix(weights["output"], hidden) + shortcut)


def compute_scores(weights, kind, pairs):
    logits = (weights[f"{kind}_logits"] @ pairs.flatten(2)).unflatten(2, pairs.shape[2:])
    if f"{kind}_keys" in weights:
        logits = logits + weights[f"{kind}_keys"].mT @ weights[f"{kind}_queries"]
    return logits.exp()


def run_member(weights, inputs, pairs, is_detector, channels):
    """inputs [site, row, detector, F] and channels [site, row, slot, 7] -> deviations [.., 3]"""
    features, bases, baseline = inputs.float().split([inputs.shape[3] - 39, 36, 3], 3)
    own = compute_scores(weights, "own", pairs[0]) * is_detector[:, None, :, None]
    own = own / (own.sum(2, keepdim=True) + 1e-3)
    state = (apply_matrix(weights["input"], features) + weights.get("detector_bias", 0)).relu()
    sums = torch.einsum("pbsc,phsd->pbdhc", channels, compute_scores(weights, "slot", pairs[1]))
    if "match_logits" in weights:
        keys = torch.cat([channels[..., :6], channels[..., :6] ** 2], 3)
        scores = (
            16 * torch.tanh(keys @ (apply_matrix(weights["match_queries"], state)).mT / 8)
        ).exp()
        scores = scores * compute_scores(weights, "match", pairs[1])
        sums = torch.cat([sums, (scores.mT @ channels)[:, :, :, None]], 3)
    contexts = [(sums / (0.5 * sums[..., -1:] + 0.5)).flatten(3)]
    for layer in range(2):
        if f"values{layer}" in weights:
            values = (apply_matrix(weights[f"values{layer}"], state)).unflatten(3, (HEAD_COUNT, -1))
            contexts.append(torch.einsum("pbshv,phsd->pbdhv", values, own).flatten(3))
        hidden = (apply_matrix(weights[f"expand{layer}"], torch.cat([state, *contexts], 3))).relu()
        state, contexts = state + apply_matrix(weights[f"reduce{layer}"], hidden), []
    return baseline + ((apply_matrix(weights["gates"], state)) * bases).unflatten(3, (12, 3)).sum(3)


class Region:
    """Edges are indexed [receiver, neighbor]."""

    def __init__(self, manifest, training, design):
        self.design, self.training, sites = design, training, manifest.sites
        names, size = list(sites), training["is_live"].shape[2]
        counts = [len(site.detectors) for site in sites.values()]
        self.senders = torch.tensor(
            [[names.index(x) for x in site.neighbors] for site in sites.values()]
        )
        self.is_detector = torch.arange(size) < torch.tensor(counts)[:, None]
        self.distances = [
            compute_road_distances(manifest, site.detectors) for site in sites.values()
        ]
        self.groups, self.closeness = [], []
        for receiver, row in zip(names, self.senders.tolist(), strict=True):
            self.groups.append(
                [self.build_groups(manifest, names[x], receiver, x, counts[x]) for x in row]
            )
            ids = [*sites[receiver].detectors, *[""] * size][:size]
            sources = {
                name: size * (1 + position) + index
                for position, sender in enumerate(row)
                for index, name in enumerate(sites[names[sender]].detectors)
            }
            self.closeness.append(
                compute_closeness(manifest.links, ids, size, sources, size * len(row))
            )
        slot_count = max(len(item) for row in self.groups for item in row)
        self.membership = torch.stack(
            [
                torch.stack(
                    [
                        pad(torch.tensor(x), (0, size - x.shape[1], 0, slot_count - len(x)))
                        for x in row
                    ]
                )
                for row in self.groups
            ]
        )
        self.logits = (3 * self.membership).requires_grad_()
        self.weights_name = "local" if design["groups"] == "local" else "joint"
        pretrained = load_pretrained_weights(self.weights_name)
        self.frozen, self.online, encoder = (
            convert_weights(pretrained, x) for x in ("frozen", "online", "encoder")
        )
        # Each site trains its own copy.
        self.encoder = {x: y.repeat(len(names), 1, 1).requires_grad_() for x, y in encoder.items()}
        self.online = {
            x: y.repeat(len(names), 1, 1).requires_grad_() for x, y in self.online.items()
        }
        self.terms = {
            "detector_bias": torch.zeros(len(names), 1, size, self.online["input"].shape[1]),
            "own_keys": 0.5 * torch.randn(len(names), 1, 8, size),
            "slot_keys": 0.5 * torch.randn(len(names), 1, 8, slot_count * self.senders.shape[1]),
            "own_queries": torch.zeros(len(names), HEAD_COUNT, 8, size),
            "slot_queries": torch.zeros(len(names), HEAD_COUNT, 8, size),
        }
        for term in self.terms.values():
            term.requires_grad_()

    def build_groups(self, manifest, sender, receiver, index, detector_count):
        design = self.design
        if design["groups"] == "single":
            return np.eye(detector_count, dtype="f4")
        if design["groups"] != "correlated":
            return build_road_groups(manifest, sender, receiver, design["size"])
        signals = self.training["signals"][index, :, :detector_count, 0].numpy()
        known = np.float32(signals != 0)
        norms = np.sqrt((signals * signals).T @ known + 10)  # over the rows that both know
        count = design["slots"] or min(detector_count // design["size"], 16)
        return build_correlated_groups(signals.T @ signals / (norms * norms.T), count)

    def precompute_pooling(self, data):
        """Return [receiver, neighbor, row, slot, detector] for a rule of RULES."""
        if self.design["rule"] == "fixed":
            return None
        shape = *self.senders.shape, data["is_live"].shape[1], *self.membership.shape[2:]
        pooling, cache = np.zeros(shape, "f2"), {}
        for (receiver, position), sender in np.ndenumerate(self.senders.numpy()):
            groups = self.groups[receiver][position]
            is_live = data["is_live"][sender, :, : groups.shape[1]].numpy()
            if (key := (sender, groups.tobytes())) not in cache:
                cache[key] = RULES[self.design["rule"]](groups, is_live, self.distances[sender])
            pooling[receiver, position, :, : len(groups), : groups.shape[1]] = cache[key]
        return torch.from_numpy(pooling)

    def compute_slots(self, data, rows, precomputed):
        """Return [receiver, row, slot, 6], rounded as on the wire."""
        design = self.design
        is_live, has_profile = (
            data[x][:, rows][self.senders].float() for x in ("is_live", "has_profile")
        )
        if design["groups"] == "single":
            weights, static = (
                self.membership[:, :, None] * x[..., None, :] for x in (is_live, has_profile)
            )
        else:
            static = pool_fixed(self.membership, has_profile)
            if design["pooling"]:
                weights = pool_trained(self.logits, is_live, design["cap"])
            elif precomputed is None:
                weights = pool_fixed(self.membership, is_live)
            else:
                weights = precomputed[:, :, rows].float()
        channels = encode_detectors(self.encoder, data["encoder_features"][:, rows].float())
        live = weights @ channels[self.senders]
        live = live + ((4 * live).round() / 4 + 0.02 * (live != 0) - live).detach()
        slots = torch.cat([live, static @ data["expectations"][:, rows].float()[self.senders]], -1)
        slots = slots * (torch.arange(6) < design["channels"]) * (design["groups"] != "local")
        return slots.transpose(1, 2).flatten(2, 3)

    @torch.no_grad()
    def measure_pairs(self, precomputed):
        row_count, size = self.training["is_live"].shape[1:]
        slots = torch.cat(
            [
                self.compute_slots(self.training, x, precomputed)
                for x in torch.arange(row_count).split(100)
            ],
            1,
        )
        members = self.membership
        if self.design["pooling"]:
            members = pool_trained(
                self.logits, self.is_detector[self.senders][:, :, None].float(), self.design["cap"]
            )[:, :, 0]
            members = members / members.amax(-1, keepdim=True)
        pairs = []
        for index, closeness in enumerate(self.closeness):
            signals = self.training["signals"][index].numpy().mT
            sums = sum_products(
                signals[:, :3], signals[:, 3:], get_slot_signals(slots[index].numpy()), 1
            )
            others = closeness[:, size:].reshape(3, -1, 1, size, size)
            others = (others * members[index].numpy()[..., None]).max(3).reshape(3, -1, size)
            pairs.append(build_pairs(np.concatenate([closeness[:, :size], others], 1), sums))
        return [torch.from_numpy(np.concatenate(item)) for item in zip(*pairs, strict=True)]


def add_presence(slots):
    return torch.cat([slots, slots.detach().any(-1, keepdim=True)], -1)


def train_region(region):
    """Return the pairs, and snapshots of the pooling logits."""
    design, data = region.design, region.training
    rate, step_count = design["rate"], design["steps"]
    groups = [(region.online.values(), rate), (region.terms.values(), 15 * rate)]
    groups += [
        (region.encoder.values(), rate * design["encoder"]),
        ([region.logits], design["pooling_rate"]),
    ]
    optimizer = torch.optim.Adam(
        [{"params": list(x), "lr": y} for x, y in groups], betas=(0.9, 0.99), eps=1e-9, fused=True
    )
    scheduler = torch.optim.lr_scheduler.LambdaLR(
        optimizer, lambda step: min((step + 1) / 30, 1 - step / (step_count + 1))
    )
    prefix, precomputed = "dead" if design["dead"] else "plain", region.precompute_pooling(data)
    generator, snapshots = torch.Generator().manual_seed(torch.initial_seed()), []
    pairs = region.measure_pairs(precomputed)
    for step in range(1, step_count + 1):
        rows = torch.randint(data["is_live"].shape[1], (BATCH_SIZE,), generator=generator)
        slots = region.compute_slots(data, rows, precomputed)
        slots = slots * (torch.rand(*slots.shape[:2], 1, 1, generator=generator) > 0.2)
        inputs, targets, units = (
            data[f"{prefix}.{x}"][:, rows] for x in (region.weights_name, "targets", "units")
        )
        deviations = run_member(
            region.online | region.terms, inputs, pairs, region.is_detector, add_presence(slots)
        )
        optimizer.zero_grad()
        (((deviations - targets).abs() * units).sum() / (3 * BATCH_SIZE)).backward()
        if design["pooling"] == 2:  # equal gradients keep a sender's copies equal
            for sender in range(len(region.senders)):
                is_sender = region.senders == sender
                region.logits.grad[is_sender] = region.logits.grad[is_sender].sum(0)
        optimizer.step(), scheduler.step()
        if design["pooling"] and step % (step_count // SNAPSHOT_COUNT) == 0:
            snapshots.append(region.logits.detach().clone())
            pairs = region.measure_pairs(precomputed)
    return pairs, snapshots


@torch.no_grad()
def score_region(region, pairs, data):
    precomputed, outputs, live_counts = region.precompute_pooling(data), [], []
    for rows in torch.arange(data["is_live"].shape[1]).split(20):
        slots = region.compute_slots(data, rows, precomputed)
        arguments = (
            data[f"plain.{region.weights_name}"][:, rows],
            pairs,
            region.is_detector,
            add_presence(slots),
        )
        members = [run_member(x, *arguments) for x in (region.frozen, region.online | region.terms)]
        outputs.append(torch.stack([(members[0] + members[1]) / 2, *members]))
        live_counts.append((slots[..., 0] != 0).sum((0, 2)))
    forecasts = (data["profile"] + data["unit"] * torch.cat(outputs, 2)).clip(0)
    errors, has_label = (forecasts - data["labels"]).abs(), data["has_label"]
    result = dict(
        zip(("mae", "frozen_mae", "online_mae"), errors[:, has_label].mean(1), strict=True)
    )
    result["dead_mae"] = errors[0, has_label & data["is_dead"][..., None]].mean().nan_to_num()
    slot_count = region.membership.any(-1).sum()
    result["live_share"] = torch.cat(live_counts).float().mean() / slot_count
    result["slots_per_edge"] = slot_count / region.senders.numel()
    return {name: round(float(value), 5) for name, value in result.items()}


def main(span, name, seed, case, designs):
    torch.set_flush_denormal(True)
    manifest, *parts = pickle.loads(
        (WORK_DIRECTORY / f"slots.{span}.{name}.{seed}.{case}").read_bytes()
    )
    training, scored = ({x: torch.from_numpy(y) for x, y in part.items()} for part in parts)
    for text in designs.split(","):
        torch.manual_seed(int(seed))
        region = Region(manifest, training, parse_design(text))
        pairs, snapshots = train_region(region)
        run, result = [span, name, int(seed), case, text], score_region(region, pairs, scored)
        print(*run, result)
        with (WORK_DIRECTORY / "slots.jsonl").open("a") as file:
            file.write(json.dumps([run, result]) + "\n")
        state = region.groups, region.senders, region.encoder, snapshots
        torch.save(state, WORK_DIRECTORY / f"encoder.{'.'.join(map(str, run))}.pt")


if __name__ == "__main__":
    main(*sys.argv[1:])

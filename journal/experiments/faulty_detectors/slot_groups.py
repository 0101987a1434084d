"""Rules that pool a sender's detectors into slots. A membership is [slot, detector]."""

import numpy as np
import torch

from splitcast.model.road_graph import (
    build_adjacency,
    iterate_nearest,
    partition_detectors,
    select_links,
)
from splitcast.model.site_layout import SLOT_COUNT, _assign_slots

MIN_LIVE_COUNT = 3


def compute_road_distances(manifest, detectors):
    adjacency = build_adjacency(manifest.links, downstream=True, upstream=True)
    found = [dict(iterate_nearest(adjacency, [name])) for name in detectors]
    return np.array([[row.get(name, 1e7) for name in detectors] for row in found])


def build_road_groups(manifest, sender, receiver, size):
    """As the product does, with group_size set to `size`."""
    own, others = (manifest.sites[name].detectors for name in (sender, receiver))
    links = select_links(manifest.links, [*own, *others])
    groups = partition_detectors(own, links, size)
    groups = _assign_slots(groups, others, links) if len(groups) > SLOT_COUNT else groups
    return np.array([[name in group for name in own] for group in groups], "f4")


def build_correlated_groups(correlations, group_count):
    """Partition into groups of equal size, by swaps that raise the correlation within groups."""
    similarity = np.maximum(correlations, 0) ** 2
    np.fill_diagonal(similarity, 0)
    labels, sizes = (
        np.full(len(similarity), -1),
        np.bincount(np.arange(len(similarity)) % group_count),
    )
    for index, size in enumerate(sizes):
        free = np.flatnonzero(labels < 0)
        candidates = (similarity + np.eye(len(similarity)))[np.ix_(free, free)]
        seed = np.sort(candidates)[:, -size:].sum(1).argmax()
        labels[free[np.argsort(-candidates[seed])[:size]]] = index
    while True:
        totals = (similarity @ np.eye(group_count)[labels])[:, labels]  # [detector, other's group]
        gains = totals - totals.diagonal()[:, None] - similarity
        gains = (gains + gains.T) * (labels[:, None] != labels)
        if gains.max() < 1e-6:
            return np.eye(group_count, dtype="f4")[labels].T
        pair = list(np.unravel_index(gains.argmax(), gains.shape))
        labels[pair] = labels[pair[::-1]]


def pool_fixed(membership, is_live):
    """[.., slot, detector], [.., row, detector] -> [.., row, slot, detector]: today's rule."""
    members = membership[..., None, :, :] * is_live[..., None, :]
    counts = members.sum(-1, keepdims=True)
    return members * (counts >= MIN_LIVE_COUNT) / counts.clip(min=1)


def pool_merged(membership, is_live, distances):
    """Groups form fixed pairs. If one has too few live members, both carry the pair's mean."""
    gaps = membership @ distances @ membership.T / np.outer(*[membership.sum(1)] * 2)
    unions, free = membership.copy(), list(range(len(membership)))
    np.fill_diagonal(gaps, np.inf)
    while len(free) > 1:
        part = gaps[np.ix_(free, free)]
        pair = [free[x] for x in np.unravel_index(part.argmin(), part.shape)]
        unions[pair] = membership[pair].sum(0)
        free = [x for x in free if x not in pair]
    is_short = (is_live @ membership.T < MIN_LIVE_COUNT) @ (unions @ membership.T) > 0
    return np.where(
        is_short[..., None], pool_fixed(unions, is_live), pool_fixed(membership, is_live)
    )


def pool_substituted(membership, is_live, distances):
    """Each dead member is replaced by the nearest live detector, so groups overlap."""
    keys = (membership / membership.sum(1, keepdims=True)) @ distances - 1e8 * membership
    weights = membership * is_live[:, None]
    nearest = (keys + 1e9 * ~is_live[:, None]).argsort(2)[..., :MIN_LIVE_COUNT]
    np.put_along_axis(weights, nearest, 1, 2)
    return (
        weights / weights.sum(2, keepdims=True) * (is_live.sum(1) >= MIN_LIVE_COUNT)[:, None, None]
    )


def pool_regrouped(membership, is_live, distances):
    """The live members of incomplete groups form new disjoint groups in each row."""
    masks, inverse = np.unique(is_live, axis=0, return_inverse=True)
    results = np.zeros((len(masks), *membership.shape), "f4")
    for mask, result in zip(masks, results, strict=True):
        groups = [np.flatnonzero(x) for x in membership * mask if x.sum() >= MIN_LIVE_COUNT]
        free = np.setdiff1d(np.flatnonzero(mask), np.concatenate([[], *groups]).astype(int))
        while len(free) >= MIN_LIVE_COUNT:
            part = distances[np.ix_(free, free)]
            seed = np.sort(part)[:, :MIN_LIVE_COUNT].sum(1).argmin()
            groups.append(free[part[seed].argsort(kind="stable")[:MIN_LIVE_COUNT]])
            free = np.setdiff1d(free, groups[-1])
        weights = np.zeros((len(groups), len(mask)))
        for index, group in enumerate(groups):
            weights[index, group] = 1 / len(group)
        if groups:
            result[:] = weights[
                (membership @ (distances - 1e8 * np.eye(len(mask))) @ weights.T).argmin(1)
            ]
    return results[inverse]


def pool_trained(logits, is_live, min_count):
    """A softmax over the live detectors, in which no weight exceeds 1 / min_count."""
    scores = (logits - logits.detach().amax(-1, keepdim=True)).clamp(min=-15).exp()
    scores = scores[..., None, :, :] * is_live[..., None, :]
    with torch.no_grad():  # the k largest are capped, for the first k at which the next one fits
        largest = scores.topk(min_count, -1).values
        tails = (
            scores.sum(-1, keepdim=True, dtype=torch.float64)
            - largest.double().cumsum(-1)
            + largest
        )
        limits = (tails / torch.arange(min_count, 0, -1)).amin(-1, keepdim=True).float()
        is_capped = (scores > limits).float()
    free = scores * (1 - is_capped)
    remainder = 1 - is_capped.sum(-1, keepdim=True) / min_count
    weights = is_capped / min_count + free * remainder / free.sum(-1, keepdim=True).clamp(min=1e-12)
    return weights * (is_live.sum(-1) >= min_count)[..., None, None]


RULES = {"merge": pool_merged, "substitute": pool_substituted, "regroup": pool_regrouped}

"""python fixed_groups.py NETWORK SEED CASE...: leakage_report.py with the rule before the pools."""

import runpy

import leakage_report  # noqa: F401  (the child processes need its patches too)
import numpy as np

from splitcast.model.disclosure import DisclosureRules, Pooling


def compute_fixed_pooling(rules, inputs, mean_counts, labels):
    config, membership = rules._config, np.eye(len(rules._starts), dtype=np.float32)[rules._groups]
    is_busy = np.fmax(mean_counts, 0) >= config.low_count
    is_low = (mean_counts < config.low_count) @ membership > 0
    is_low &= is_busy @ membership < config.group_size
    membership = np.where(is_low, membership @ is_low[:, None], membership)
    has_profile = inputs.has_profile[:, None]
    activity = inputs.has_reading & inputs.has_reading[:, :1] & has_profile
    masks = np.concatenate([activity, has_profile], axis=1).astype(np.float32)
    counts = masks @ membership
    is_enough = (counts == 0) | ((masks * is_busy) @ membership >= config.group_size)
    is_enough |= counts >= max(config.low_count_group_size, config.group_size)
    factors = is_enough / np.maximum(counts, 1)
    live_factors = factors[:, :1] * is_enough[:, :3].all(axis=1, keepdims=True)
    return Pooling(
        masks[:, :1].mT * membership * live_factors,
        (inputs.expectations * masks[:, 3:]) @ membership * factors[:, 3:],
    )


DisclosureRules.compute_pooling = compute_fixed_pooling

if __name__ == "__main__":
    runpy.run_module("leakage_report", run_name="__main__")

"""python score.py SPAN NETWORK CASE SEED VARIANT [WEIGHTS]: the MAE after 3,000 updates."""

import os
import sys
from dataclasses import replace

import numpy as np
from protocol import forecast_region, load_backtest, read_labels, select_origins

span, name, case, seed, variant, *weights = sys.argv[1:]
backtest = load_backtest(name, case, int(seed), span)
if weights:
    backtest = replace(backtest, model=replace(backtest.model, weights=weights[0]))
if variant == "raw":
    backtest = replace(backtest, model=replace(backtest.model, group_size=1, level_count=1000))
if variant == "correlated":  # merge by the correlation of the groups' deviations, not by road
    from splitcast.model.site_layout import SiteLayout

    values = backtest.true_dataset.target_values[
        : backtest.schedule.training_row_count // 288 * 288
    ]
    days = values.reshape(-1, 288, values.shape[1])
    deviations = np.nan_to_num(days / np.nanmean(days, 0) - 1).reshape(values.shape).clip(-1, 1)
    columns = {x: y for y, x in enumerate(backtest.dataset.detector_ids)}

    def rank_groups(layout, chunk_index, index):
        groups = layout.chunks[chunk_index].groups
        means = [deviations[:, [columns[x] for x in group]].mean(1) for group in groups]
        return [x for x in np.argsort(-np.corrcoef(means)[index]).tolist() if x != index]

    SiteLayout.find_nearby_groups = rank_groups
if variant == "profiles":  # every slot has its own group's expectations, whatever its pool is
    from splitcast.model.disclosure import DisclosureRules

    compute_pooling = DisclosureRules.compute_pooling

    def pool_own_profiles(rules, inputs, *arguments):
        membership = np.eye(len(rules._starts), dtype=np.float32)[rules._groups]
        weights = inputs.has_profile[:, :, None] * membership
        counts = weights.sum(1, keepdims=True)
        expectations = inputs.expectations @ weights * (counts >= 3) / np.maximum(counts, 1)
        return compute_pooling(rules, inputs, *arguments)._replace(expectations=expectations)

    DisclosureRules.compute_pooling = pool_own_profiles
if variant == "unmerged":
    from splitcast.model import disclosure

    disclosure.MIN_INCOMPLETE_SHARE = 2
rows = select_origins(backtest, 300)
labels, _ = read_labels(backtest, rows)
results = forecast_region(backtest, backtest.dataset, rows, 3000, variant == "local")
errors = np.abs(results[..., 0] - labels)
dead = errors[backtest.dead_cells[rows - 1]] if backtest.dead_cells is not None else errors
print(os.environ.get("TAG"), *sys.argv[1:6], f"{np.nanmean(errors):.4f} {np.nanmean(dead):.4f}")

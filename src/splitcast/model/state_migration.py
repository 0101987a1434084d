"""Reads the parameter vectors of state versions 1 and 2. The forecasts stay the same.

In those versions the final layer belonged to the fusion stage, and only the joint forecast used
it. Version 1 also had no encoder_bias.
"""

import numpy as np

from splitcast.history.arrays import Floats
from splitcast.model.features import FEATURE_COUNT
from splitcast.model.parameters import ParameterLayout, ParameterSpec

OLD_VERSIONS = (1, 2)
OLD_FINAL_WIDTH = 32
OLD_ORDER = (
    *("input", "mix", "hidden", "output", "detector_bias", "own_keys", "own_queries"),
    *("encoder_input", "encoder_output", "encoder_bias"),
    *("fusion_hidden", "fusion_output", "slot_queries", "slot_keys"),
)


def upgrade_vector(vector: Floats, version: int, layout: ParameterLayout) -> Floats:
    """Return vector in layout, which has the saved detector and neighbor ids."""
    upgraded = np.zeros(layout.size, np.float32)
    new = layout.create_views(upgraded)
    width, mix_width = new["hidden"].shape
    context_width, horizon_count = new["fusion_offsets"].shape[1], len(new["output"])
    changed_specs = {
        "output": ParameterSpec((horizon_count, width)),
        "fusion_hidden": ParameterSpec((OLD_FINAL_WIDTH, width + context_width + FEATURE_COUNT)),
        "fusion_output": ParameterSpec((horizon_count, OLD_FINAL_WIDTH)),
    }
    specs = {name: changed_specs.get(name) or layout.specs[name] for name in OLD_ORDER}
    if version == 1:
        del specs["encoder_bias"]
    old = ParameterLayout(specs, layout.axis_ids).create_views(vector)

    for name in old.keys() - changed_specs.keys():
        new[name][:] = old[name]
    hidden, context, features = np.hsplit(old["fusion_hidden"], [width, width + context_width])
    new["final"][:] = np.hstack([features, hidden])
    new["fusion_offsets"][mix_width:] = context
    new["output"][:, :width] = old["output"]
    new["fusion_output"][:] = old["fusion_output"]
    return upgraded

"""The pretrained part of the network on one block, with what it has derived from the readings."""

from dataclasses import dataclass, field
from functools import cached_property
from types import SimpleNamespace
from typing import Any, cast

import numpy as np

from splitcast.compiler.padding import get_padded
from splitcast.compiler.shared_functions import compile_function
from splitcast.history.baselines import predict_typical
from splitcast.history.congestion import CONGESTED_RATIO
from splitcast.history.history import History
from splitcast.model import network
from splitcast.model.correlations import build_pairs, create_sums
from splitcast.model.encoder_inputs import pack_encoder_inputs
from splitcast.model.features import Inputs, compute_interval_factors
from splitcast.model.initial_jams import InitialJams, estimate_initial_jams
from splitcast.model.network import MemberInputs, Weights
from splitcast.model.packed_rows import HAS_READING_ROWS
from splitcast.model.reading_digests import compute_recent_digests
from splitcast.model.samples import SampleReader
from splitcast.model.site_layout import BlockLayout
from splitcast.region.blocks import compute_block_id
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.quantities import Quantity


@dataclass(frozen=True, slots=True, eq=False)
class QuantityInputs:
    encoder_inputs: Floats  # from `pack_encoder_inputs`
    profile: Floats  # [3, D]
    unit: Floats  # [1, D]
    is_known: Booleans  # [D] there are recent readings, or some of earlier days
    interval_factors: Floats  # [D] which widen the interval
    member_inputs: MemberInputs


@dataclass(frozen=True, eq=False)
class BlockInputs:
    """What follows from one version of a block's readings, an origin and the pretrained weights."""

    reader: SampleReader
    origin: int
    quantities: dict[Quantity, QuantityInputs]  # the target, and speed if the readings have it
    congested_speeds: Floats | None  # [D] the speed under which a detector is congested
    is_congested: Booleans  # [D] in the newest bin
    initial_jams: InitialJams | None = None
    # The newest forecast of each kind from these inputs, with the key of its other inputs.
    results: dict[object, tuple[object, Any]] = field(default_factory=dict)

    @cached_property
    def typical(self) -> Floats:
        return predict_typical(self.reader.history, self.origin)

    @cached_property
    def unexplained_quantities(self) -> set[Quantity]:
        """Those with a shift of which only the neighbors can tell whether it is traffic."""
        health = self.reader.history.get_health(self.origin)
        return self.quantities.keys() & health.disruptions if health.needs_neighbors else set()


_TRUNK_FIELDS = "features", "day_features", "day_values", "day_priors", "bases"  # of `Inputs`


def _trace_trunk(attention: Floats, *arrays: Floats, **weights: Floats) -> MemberInputs:
    inputs = SimpleNamespace(**dict(zip(_TRUNK_FIELDS, arrays, strict=True)))
    return network.run_trunk(weights, cast(Inputs, inputs), attention)


_run_trunk = compile_function(_trace_trunk).run


def run_trunk(
    weights: Weights, inputs: Inputs, attention: Floats, rows: slice = slice(None)
) -> MemberInputs:
    day_arrays = map(get_padded, (inputs.day_features, inputs.day_values, inputs.day_priors))
    arrays = (item[rows] for item in (inputs.features, *day_arrays, inputs.bases))
    return MemberInputs(*_run_trunk(attention, *arrays, **weights))


class BlockNetwork:
    """It outlives its `SiteModel` if the next one has an equal block. Its attributes are lazy."""

    def __init__(self, layout: BlockLayout, trunk_weights: Weights) -> None:
        self.layout, self._trunk_weights = layout, trunk_weights
        self.block_id = compute_block_id(layout.detector_ids)
        self.live_inputs: dict[int, BlockInputs] = {}  # by origin: the served one, and the next
        self._reader: SampleReader | None = None

    @cached_property
    def closeness(self) -> Floats:
        return self.layout.compute_closeness()

    @cached_property
    def _trunk_attention(self) -> Floats:
        road_pairs = build_pairs(self.closeness, self.create_sums())
        return network.compute_own_attention(self._trunk_weights, road_pairs)

    def create_sums(self) -> Floats:
        """Return the correlation sums of no rows."""
        return create_sums(1, len(self.layout.detector_ids), len(self.layout.slots))

    def get_reader(self, history: History) -> SampleReader:
        reader = self._reader
        if reader is None or not reader.is_current(history):
            assert history.detector_ids == self.layout.detector_ids, "the partitions differ"
            reader = self._reader = SampleReader(history)
        return reader

    def run_trunk(self, inputs: Inputs, rows: slice = slice(None)) -> MemberInputs:
        return run_trunk(self._trunk_weights, inputs, self._trunk_attention, rows)

    def read_live_inputs(self, history: History, origin: int) -> BlockInputs:
        reader, quantities = self.get_reader(history), {}
        recent_digests = compute_recent_digests(history, np.array([origin]))
        is_multiplied = history.get_health(origin).find_multiplied_columns()
        for quantity in list_quantities(history.parameters.target, history.has_quantity("speed")):
            inputs = reader.read_live_inputs(origin, quantity)
            packed = pack_encoder_inputs(inputs, reader.get_mean_counts(), recent_digests)
            if quantity == "flow" and is_multiplied is not None:
                # A neighbor would take them for traffic. Like constant readings, they are not sent.
                packed[0, HAS_READING_ROWS.start, is_multiplied] = 0
            quantities[quantity] = QuantityInputs(
                packed,
                inputs.profile[0].copy(),
                inputs.unit[0],
                inputs.has_reading[0].any(axis=0) | inputs.day_priors[0].any(axis=0),
                compute_interval_factors(inputs),
                self.run_trunk(inputs),
            )
        if "speed" not in quantities:
            is_congested = np.zeros(len(history.detector_ids), np.bool_)
            return BlockInputs(reader, origin, quantities, None, is_congested)
        free_speeds = reader.get_levels("speed").highs
        limits = CONGESTED_RATIO * free_speeds
        is_congested = history.read_means(np.array([origin]), "speed")[0] < limits
        closeness = self.closeness[-1, : len(limits)]  # in either direction, without the slots
        jams = estimate_initial_jams(history, origin, free_speeds, closeness)
        return BlockInputs(reader, origin, quantities, limits, is_congested, jams)


def list_quantities(target: Quantity, has_speed: bool = True) -> tuple[Quantity, ...]:
    """Return the quantities to forecast, in the order of a live embedding's rows."""
    return (target, "speed") if has_speed and target != "speed" else (target,)

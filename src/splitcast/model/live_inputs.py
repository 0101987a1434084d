"""What follows from the newest readings and the pretrained weights alone."""

from dataclasses import dataclass

import numpy as np

from splitcast.history.congestion import CONGESTED_RATIO
from splitcast.history.history import History
from splitcast.model.disclosure import Pooling
from splitcast.model.features import compute_interval_factors
from splitcast.model.network import MemberInputs
from splitcast.model.samples import SampleReader
from splitcast.model.split_network import SplitNetwork
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.quantities import Quantity


@dataclass(frozen=True, slots=True, eq=False)
class QuantityInputs:
    features: Floats  # [1, FEATURE_COUNT, D]
    profile: Floats  # [3, D]
    unit: Floats  # [1, D]
    is_known: Booleans  # [detector] there are recent readings, or some of earlier days
    interval_factors: Floats  # [detector] which widen the interval
    member_inputs: MemberInputs
    pooling: Pooling


@dataclass(frozen=True, slots=True, eq=False)
class LiveInputs:
    reader: SampleReader
    origin: int
    quantities: dict[Quantity, QuantityInputs]  # the target, and speed if the readings have it
    congested_speeds: Floats | None  # [detector] the speed under which it is congested
    is_congested: Booleans  # [detector] in the newest bin


class LiveInputCache:
    """The newest live inputs, which outlast many forecasters."""

    def __init__(self, split_network: SplitNetwork) -> None:
        self._network = split_network
        self._reader: SampleReader | None = None
        self._entry: LiveInputs | None = None

    def get_reader(self, history: History) -> SampleReader:
        reader = self._reader  # read once, because another thread may replace it
        if reader is None or not reader.is_current(history):
            reader = self._reader = SampleReader(history, self._network.layout)
        return reader

    def get_inputs(self, history: History, origin: int) -> LiveInputs:
        reader, entry = self.get_reader(history), self._entry
        if entry is None or entry.reader is not reader or entry.origin != origin:
            entry = self._entry = self._read_inputs(reader, origin)
        return entry

    def _read_inputs(self, reader: SampleReader, origin: int) -> LiveInputs:
        site, columns, quantities = self._network, self._network.layout.columns, {}
        for quantity in site.list_quantities(reader):
            inputs = reader.read_live_inputs(origin, quantity)
            quantities[quantity] = QuantityInputs(
                inputs.features,
                inputs.profile[0],
                inputs.unit[0],
                (inputs.has_reading[0, 0] | inputs.day_priors[0].any(axis=0))[columns],
                compute_interval_factors(inputs)[columns],
                site.run_trunk(inputs),
                site.compute_pooling(inputs, reader.get_mean_counts()),
            )
        if "speed" not in quantities:
            return LiveInputs(reader, origin, quantities, None, np.zeros(len(columns), np.bool_))
        limits = CONGESTED_RATIO * reader.get_levels("speed").highs[columns]
        is_congested = reader.history.read_means(np.array([origin]), "speed")[0] < limits
        return LiveInputs(reader, origin, quantities, limits, is_congested)

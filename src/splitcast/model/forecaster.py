"""Inference from an immutable copy of the serving weights."""

from dataclasses import dataclass

import numpy as np

from splitcast.history.adjustments import Estimates, adjust_forecasts
from splitcast.history.arrays import Booleans, Floats
from splitcast.history.history import History
from splitcast.model import network
from splitcast.model.blend import BlendWeights, MemberForecasts
from splitcast.model.disagreement import compute_disagreements
from splitcast.model.disclosure import Pooling
from splitcast.model.features import Inputs
from splitcast.model.network import MemberInputs, Pairs, Slots, Weights
from splitcast.model.parameters import select_member
from splitcast.model.samples import SampleReader
from splitcast.model.shared_shift import is_shift_shared
from splitcast.model.split_network import SplitNetwork, arrange_slots, pack_embeddings

MAX_ROUNDED_COUNT = 10  # vehicles per label
CACHED_PREDICTION_COUNT = 2  # with and without neighbors
_ALL_ALLOWED = np.ones((1, 1, 1), np.bool_)


@dataclass(frozen=True, slots=True, eq=False)
class Prediction:
    """Each array is [detector, horizon], and NaN for a detector without a usable reading."""

    values: Floats
    lower: Floats  # the bounds of an 80% interval
    upper: Floats
    speed: Floats | None  # None if the readings have no speed
    detector_flags: dict[str, list[str]]
    members: MemberForecasts | None = None


@dataclass(frozen=True, slots=True, eq=False)
class LiveInputs:
    """What follows from the readings and the pretrained weights alone."""

    reader: SampleReader
    origin: int
    inputs: Inputs
    member_inputs: MemberInputs
    pooling: Pooling
    speed: Floats | None


@dataclass(frozen=True, slots=True, eq=False)
class LiveEncoding:
    embeddings: Floats  # [neighbor, EMBEDDING_SIZE]
    live: LiveInputs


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
            inputs = reader.read_live_inputs(origin, self._network.target)
            has_speed = self._network.target != "speed" and reader.has_quantity("speed")
            speed = self._forecast_speed(reader, origin) if has_speed else None
            pooling = self._network.compute_pooling(inputs, reader.means)
            entry = LiveInputs(reader, origin, inputs, self._prepare(inputs), pooling, speed)
            self._entry = entry
        return entry

    def _prepare(self, inputs: Inputs) -> MemberInputs:
        block_count = self._network.layout.block_count
        return network.learn_profiles(self._network.pretrained, inputs, block_count)

    def _forecast_speed(self, reader: SampleReader, origin: int) -> Floats:
        """The frozen member was pretrained on speeds too. Embeddings describe only the target."""
        site, inputs = self._network, reader.read_live_inputs(origin, "speed")
        deviations, _ = network.forecast_values(
            site.frozen_weights, self._prepare(inputs), site.road_attention, None
        )
        speed = np.maximum(inputs.profile[0] + inputs.unit[0] * _join_blocks(deviations)[0], 0)
        is_known = inputs.has_reading[0, 0] | inputs.day_priors[0].any(axis=0)
        return np.where(is_known, speed, np.float32("nan")).T.take(site.layout.columns, axis=0)


class Forecaster:
    """Usable from any thread. Each method caches its last results, as most steps repeat them."""

    def __init__(
        self,
        split_network: SplitNetwork,
        weights: Weights,
        pairs: Pairs,
        blend: BlendWeights,
        disagreement_limits: Floats,
        cache: LiveInputCache,
    ) -> None:
        self._network = split_network
        self._weights = weights
        self._members = [
            (member, network.compute_attention(member, pairs))
            for member in (split_network.frozen_weights, select_member(weights, "online"))
        ]
        self._blend = blend
        self._disagreement_limits = disagreement_limits
        self._cache = cache
        self._encoding: LiveEncoding | None = None
        self._predictions: list[tuple[object, Prediction]] = []

    def encode_live(self, history: History, origin: int) -> LiveEncoding:
        """Encode the readings before origin."""
        live, encoding = self._cache.get_inputs(history, origin), self._encoding
        if encoding is None or encoding.live is not live:
            live_weights, expectations = live.pooling
            channels = network.encode_groups(self._weights, live.inputs.features, live_weights)
            embeddings = pack_embeddings(channels, expectations)
            encoding = self._encoding = LiveEncoding(embeddings[:, 0], live)
        return encoding

    def predict(
        self, encoding: LiveEncoding, neighbor_embeddings: Floats, neighbor_mask: Booleans
    ) -> Prediction:
        """`neighbor_embeddings` is [neighbor, EMBEDDING_SIZE], and `neighbor_mask` [neighbor]."""
        key = (encoding, neighbor_embeddings[neighbor_mask].tobytes(), neighbor_mask.tobytes())
        entries = self._predictions
        prediction = next((item for item_key, item in entries if item_key == key), None)
        if prediction is None:
            disagreements = compute_disagreements(encoding.embeddings, neighbor_embeddings)
            is_used = neighbor_mask & ~(disagreements > self._disagreement_limits)
            embeddings = arrange_slots(neighbor_embeddings[:, None], is_used[:, None])
            live = encoding.live
            is_shared = live.reader.history.get_health(live.origin).needs_neighbors and (
                is_shift_shared(encoding.embeddings, neighbor_embeddings * neighbor_mask[:, None])
            )
            prediction = self._compute_prediction(live, embeddings, is_shared)
            self._predictions = [(key, prediction), *entries][:CACHED_PREDICTION_COUNT]
        return prediction

    def _compute_prediction(
        self, live: LiveInputs, embeddings: Floats, is_shared: bool
    ) -> Prediction:
        slots = Slots(network.mask_slots(embeddings, _ALL_ALLOWED)) if embeddings.any() else None
        (frozen, state), (online, _) = (
            network.forecast_values(weights, live.member_inputs, attention, slots)
            for weights, attention in self._members
        )
        sides = network.forecast_sides(self._network.frozen_weights, state)
        outputs = _join_blocks(np.hstack([frozen, online, sides])) * live.inputs.unit[0]
        outputs[:2] += live.inputs.profile[0]
        members, sides = np.split(outputs.take(self._network.layout.columns, axis=-1), 2)
        sides *= self._blend.interval_scales
        values = np.fmax(members[0] + self._blend.online_share * (members[1] - members[0]), 0)
        history = live.reader.history
        if self._network.target == "flow":
            # The absolute error of a count is lowest at its median, which is an integer.
            rows_per_bin = history.grid.rows_per_bin
            counts = values * rows_per_bin
            np.divide(np.rint(counts), rows_per_bin, values, where=counts < MAX_ROUNDED_COUNT)
        values = np.ascontiguousarray(values.T)
        lower, upper = np.maximum(values - sides[0].T, 0), values + sides[1].T
        estimates, detector_flags, is_overridden = adjust_forecasts(
            history, live.origin, Estimates(values, lower, upper, live.speed), is_shared
        )
        forecasts = None if is_overridden else MemberForecasts(live.origin, members, sides)
        return Prediction(*estimates, detector_flags, forecasts)


def _join_blocks(values: Floats) -> Floats:
    """[P, F, 3, D] of one row -> [F, 3, P * D]"""
    return values.transpose(1, 2, 0, 3).reshape(*values.shape[1:3], -1)

"""The live embeddings that a site sends, which change only at times that all sites share.

Each change costs every neighbor a forecast. Feeds post to the sites over several seconds, so
without these times a site would compute one forecast per neighbor and interval.
"""

from splitcast.engine.publisher import Publication
from splitcast.model.forecaster import LiveEncoding
from splitcast.protocol.quantization import quantize_payloads
from splitcast.region.manifest import RegionParameters

MAX_CHANGE_PERIOD_S = 5.0
MIN_CHANGES_PER_INTERVAL = 12


class LiveEmbeddings:
    def __init__(self, parameters: RegionParameters) -> None:
        self._is_replay = parameters.replay  # its data time does not follow the wall clock
        self._period_s = min(MAX_CHANGE_PERIOD_S, parameters.interval_s / MIN_CHANGES_PER_INTERVAL)
        self._period_index: float | None = None
        self._encoding: LiveEncoding | None = None
        self._origin = 0
        self._payloads: list[bytes] = []

    def select_payloads(
        self, publication: Publication, slot_wall: float
    ) -> tuple[int, list[bytes]]:
        """Return the origin and each neighbor's payload for the slot that began at `slot_wall`."""
        period_index, encoding = slot_wall // self._period_s, publication.inputs.encoding
        if self._is_replay or period_index != self._period_index:
            self._period_index, self._origin = period_index, publication.forecast.origin
            if encoding is not self._encoding:
                self._encoding, self._payloads = encoding, quantize_payloads(encoding.embeddings)
        return self._origin, self._payloads

"""One site's share of the split network, without its weights."""

import numpy as np

from splitcast.model.arrays import Booleans, Floats, replace_nan
from splitcast.model.config import ModelConfig
from splitcast.model.encoder import Encoder
from splitcast.model.head import Head
from splitcast.model.parameters import ParameterLayout
from splitcast.model.road_graph import RoadGraph
from splitcast.protocol.messages import EMBEDDING_SIZE
from splitcast.region.manifest import Manifest


class Network:
    """Immutable, so the trainer and every forecaster share one instance."""

    def __init__(self, manifest: Manifest, site_id: str, config: ModelConfig) -> None:
        site = manifest.sites[site_id]
        slot_count = EMBEDDING_SIZE // config.slot_channels
        graph = RoadGraph(manifest, site_id, config.group_size, slot_count)
        self.encoder = Encoder(graph, config)
        self.head = Head(graph, config)
        self.layout = ParameterLayout(
            self.encoder.specs | self.head.specs,
            {"detector": site.detectors, "neighbor": site.neighbors},
        )
        self._embedding_limit = config.embedding_limit

    def screen_embeddings(self, embeddings: Floats, mask: Booleans) -> tuple[Floats, Booleans]:
        """Bound embeddings [N, B, E]; remove the empty and implausible rows from mask [N, B]."""
        limit = self._embedding_limit
        magnitudes = np.abs(embeddings).sum(axis=2)
        usable = mask & (magnitudes > 0) & (magnitudes < limit * EMBEDDING_SIZE)
        return replace_nan(embeddings.clip(-limit, limit)), usable

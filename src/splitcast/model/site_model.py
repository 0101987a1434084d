"""A site's trainable model: batches in, gradients for the neighbors out."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import xxhash
from msgspec import structs

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.batches import BatchCache
from splitcast.model.block_schedule import BlockSchedule
from splitcast.model.config import ModelConfig
from splitcast.model.edge_layout import EdgeSlots, compute_edge_slots, compute_group_digest
from splitcast.model.forecaster import Forecaster, Prediction
from splitcast.model.live_inputs import LiveInputCache
from splitcast.model.parameters import select_member
from splitcast.model.quantity_model import (
    EncodedBatch,
    QuantityModel,
    ReturnedGradient,
    TrainResult,
)
from splitcast.model.site_layout import SiteLayout
from splitcast.model.split_network import SplitNetwork
from splitcast.model.trainable import SharedWeights
from splitcast.protocol.batch_schedule import get_cycle_count
from splitcast.region.blocks import Partition
from splitcast.region.manifest import Manifest, get_published_manifest
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.quantities import Quantity

__all__ = ["EncodedBatch", "ReturnedGradient", "SiteModel", "TrainResult"]


class SiteModel:
    """One `QuantityModel` for the target, and one for speed if that is another quantity.

    A batch trains one of them. Deterministic: the same calls give the same weights. Used by one
    thread. Each history that it is given must have the blocks of its partition.
    """

    has_discarded_state = False  # the last `load_state` could not use the saved weights
    _history: SiteHistory | History | None = None  # of the last `encode_batch`, like `_origin`
    _origin = 0
    _forecaster: Forecaster | None = None
    _observed: Prediction | None = None
    _prepared_edges: tuple[Manifest, dict[str, EdgeSlots]] | None = None
    _prepared_layout: tuple[Manifest, Partition, SiteLayout] | None = None
    _loss = 0.0
    _trained_step: int | None = None  # of the last `train_batch`
    _has_updated = False  # since the last `load_weights`
    _schedule = BlockSchedule(1, 1)

    def __init__(
        self, manifest: Manifest, site_id: str, config: ModelConfig, partition: Partition = ()
    ) -> None:
        """`partition` has the detector ids of each block. By default there is one block."""
        self._build_parts(manifest, site_id, config, partition, None)
        self.load_state({})
        self.has_discarded_state = False

    def reconfigure(
        self, manifest: Manifest, config: ModelConfig, partition: Partition = ()
    ) -> "SiteModel":
        """Return a model with these weights, which takes over the unchanged blocks.

        Afterward, only the forecasters of this model may still be used.
        """
        model = SiteModel.__new__(SiteModel)
        is_comparable = config == self._config and manifest.parameters == self._parameters
        model._build_parts(
            manifest, self._site_id, config, partition, self if is_comparable else None
        )
        model.load_state(self.get_state())
        model._network.adopt_live_versions(self._network)
        if is_comparable:
            model._batches.adopt_batches(self._batches)
            model._inherit_turns(self)
        return model

    def prepare_edges(self, manifest: Manifest) -> dict[str, EdgeSlots]:
        """Return the slots, which depend only on the published manifest."""
        published, prepared = get_published_manifest(manifest), self._prepared_edges
        if prepared is None or prepared[0] != published:
            edges = compute_edge_slots(published, self._site_id, self._config.group_size)
            prepared = published, edges
        self._prepared_edges = published, prepared[1]  # the same object compares at once
        return prepared[1]

    def prepare_layout(self, manifest: Manifest, partition: Partition) -> SiteLayout:
        """Another thread may call it, so that `reconfigure` finds the slots and layout ready."""
        prepared = self._prepared_layout
        if prepared is None or prepared[:2] != (manifest, partition):
            edges, previous = self.prepare_edges(manifest), prepared[2] if prepared else None
            layout = SiteLayout(manifest, self._site_id, partition, edges, previous)
            prepared = self._prepared_layout = manifest, partition, layout
        return prepared[2]

    def list_sent_blocks(self) -> list[int]:
        """Return the indexes of the blocks that have a member of a sent group."""
        chunks = self._network.layout.chunks
        return sorted({source.block_index for chunk in chunks for source in chunk.sources})

    def get_slot_digests(self, neighbor_id: str) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Return the digests of the groups in the sent slots, and in the received ones."""
        sent, received = (tuple(map(compute_group_digest, x)) for x in self._edges[neighbor_id])
        return sent, received

    def encode_batch(
        self, history: SiteHistory | History, batch_step: int, origin: int
    ) -> EncodedBatch:
        """Embed the samples that `get_batch_origins` gives for batch_step and origin."""
        self._history, self._origin = history, origin
        samples = self._batches.get_batch(history, batch_step, origin)
        return self._models[samples.quantity].encode_batch(samples, batch_step)

    def train_batch(
        self,
        batch: EncodedBatch,
        neighbor_embeddings: Floats,
        neighbor_mask: Booleans,
        returned_gradients: Sequence[ReturnedGradient],
    ) -> TrainResult:
        """Update the online member from batch, and the encoders from returned_gradients.

        The loss is that of the target's last batch.
        """
        assert self._history is not None, "encode_batch has not been called"
        self._has_updated, self._trained_step = True, batch.step
        results = {}
        for quantity, model in self._models.items():
            returned = [item for item in returned_gradients if item[0].samples.quantity == quantity]
            if returned or batch.samples.quantity == quantity:
                results[quantity] = model.train_batch(
                    self._history, batch, neighbor_embeddings, neighbor_mask, returned
                )
        result = results[batch.samples.quantity]
        if batch.samples.quantity != self._parameters.target:
            return structs.replace(result, loss=self._loss)
        self._loss = result.loss
        return result

    def is_idle_step(self, step: int) -> bool:
        """Return whether `uses_per_batch` leaves `step` without training on labels.

        The first step after `load_weights` is never idle, so that it saves the converted weights.
        """
        is_idle = step % self._schedule.set_length < self._schedule.idle_length
        return is_idle and self._has_updated

    @property
    def has_waiting_batches(self) -> bool:
        """Whether `prepare_batches` has left blocks for its next call."""
        return self._history is not None and bool(self._batches.tasks)

    def prepare_batches(self, step: int, block_limit: int | None = None) -> None:
        """Do the step's share of the next set of batches. Call it after every step."""
        if self._history is not None:
            self._batches.schedule_next_set(self._history, step)
            self._batches.run_tasks(self._history, self._origin, block_limit)

    def withhold_unrecorded_pools(self, last_origin: int) -> None:
        """Send only recorded pools for times up to last_origin. Call it before any embedding."""
        self._network.ledger.withhold_unrecorded(last_origin)

    def discard_pools(self, first_origin: int) -> None:
        """Forget the pools from first_origin on. Then use only the result of `reconfigure`."""
        self._network.ledger.discard_pools(first_origin)
        self._batches.discard_batches()

    def get_pool_state(self) -> dict[str, Integers]:
        """Return the pool ledger's part of `get_state`, as the same object until it changes.

        Unlike the weights, it also changes without an update. Save it before sending any embedding.
        """
        return self._network.ledger.state

    def observe_prediction(self, prediction: Prediction) -> None:
        """Keep one served forecast per bin until its labels can weigh the members."""
        if self._history is None or prediction is self._observed:
            return
        self._observed, bin_s = prediction, self._history.grid.bin_s
        for index, block in enumerate(self._network.blocks):
            for quantity, members in prediction.members.get(block.block_id, {}).items():
                if members.origin % bin_s == 0:
                    self._models[quantity].blocks[index].blend.add_forecasts(members)

    def create_forecaster(self) -> Forecaster:
        """Return the same object until the serving weights change."""
        parts = {quantity: model.get_serving_weights() for quantity, model in self._models.items()}
        if self._forecaster is None or self._forecaster.parts != parts:
            self._forecaster = Forecaster(self._network, parts, self._live_inputs)
        return self._forecaster

    def get_state(self) -> dict[str, Floats]:
        """Return arrays for a checkpoint. One that has not changed is the same object as before.

        Those of the speed beside the target have a prefix, and are omitted until it has trained.
        """
        target, *others = self._models.values()
        state: dict[str, Any] = target.get_state()
        state.update(self._network.ledger.state)
        for model in others:
            if model.has_trained:
                state |= {f"{model.quantity}.{x}": y for x, y in model.get_state().items()}
        return state

    def load_state(self, state: dict[str, Any]) -> None:
        """Copy the pool ledger and the weights of state. Call it before the first embedding."""
        self._network.load_sent_state(state)
        self.load_weights(state)

    def load_weights(self, state: dict[str, Floats]) -> None:
        """Copy all but the pool ledger, on which cached batches and embeddings depend.

        If state started from other pretrained weights, training starts again.
        """
        target, *others = self._models.values()
        self._has_updated = False
        self.has_discarded_state = not target.load_state(state)
        for model in others:
            model.load_state(select_member(state, model.quantity))

    def _inherit_turns(self, previous: "SiteModel") -> None:
        step = self._trained_step = previous._trained_step
        old_blocks, new_blocks = (x._network.layout.blocks for x in (previous, self))
        if step is not None and min(len(old_blocks), len(new_blocks)) > 1:
            indexes = {key: x for x, block in enumerate(new_blocks) for key in block.detector_ids}
            successors = {
                index: sorted({indexes[key] for key in block.detector_ids if key in indexes})
                for index, block in enumerate(old_blocks)
            }
            self._schedule.inherit_turns(previous._schedule, step, successors)

    def _build_parts(
        self,
        manifest: Manifest,
        site_id: str,
        config: ModelConfig,
        partition: Partition,
        previous: "SiteModel | None",
    ) -> None:
        self._site_id: str = site_id
        self._config: ModelConfig = config
        self._parameters = manifest.parameters
        seed = xxhash.xxh3_64_intdigest(f"{manifest.parameters.seed}:{site_id}".encode())
        self._prepared_edges = previous._prepared_edges if previous else None
        self._prepared_layout = previous._prepared_layout if previous else None
        self._edges: dict[str, EdgeSlots] = self.prepare_edges(manifest)
        reusable_blocks = previous._network.blocks if previous else []
        partition = partition or (manifest.sites[site_id].detectors,)
        layout = self.prepare_layout(manifest, partition)
        site = SplitNetwork(layout, manifest.parameters, config, reusable_blocks)
        self._network: SplitNetwork = site
        cycle_count = get_cycle_count(manifest.parameters)
        self._schedule = schedule = BlockSchedule(
            len(site.blocks), cycle_count, config.uses_per_batch
        )
        # A batch that is used several times counts once, in the rate, the average and correlations.
        config = replace(
            config,
            average_decay=config.average_decay ** (1 / schedule.use_count),
            average_interval=config.average_interval * schedule.use_count,
        )
        shared = SharedWeights(site.pretrained)
        self._models: dict[Quantity, QuantityModel] = {
            quantity: QuantityModel(
                site,
                shared,
                quantity,
                config,
                schedule,
                seed >> 32,
                previous._models[quantity] if previous else None,
            )
            for quantity in site.quantities
        }
        self._batches: BatchCache = BatchCache(site, schedule, seed, config)
        self._live_inputs: LiveInputCache = LiveInputCache(
            site, previous._live_inputs if previous else None
        )

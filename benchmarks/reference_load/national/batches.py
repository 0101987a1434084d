"""Distinct batches per minute, from the sites' audit logs.

The schedule uses each batch in several steps. A window of steps cuts through the batches at both
of its ends, and counting those would overstate the rate. So the window is narrowed until it holds
only complete batches: those whose steps all lie in it.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from splitcast.protocol.batch_schedule import get_batch_number
from splitcast.region.blocks import compute_block_id, partition_blocks
from splitcast.region.manifest import Manifest
from splitcast.schema.region_parameters import RegionParameters
from verification.record import SavedStep

MAX_BATCH_SPAN_STEPS = 1024  # from a batch's first use to its last


class BatchWindow:
    def __init__(self, parameters: RegionParameters, steps: range) -> None:
        self._parameters = parameters
        outer_steps = np.arange(
            steps.start - MAX_BATCH_SPAN_STEPS, steps.stop + MAX_BATCH_SPAN_STEPS
        )
        numbers = np.array([get_batch_number(parameters, step) for step in outer_steps.tolist()])
        earlier_maximums = np.maximum.accumulate(numbers)[:-1]
        later_minimums = np.minimum.accumulate(numbers[::-1])[::-1][1:]
        boundaries = outer_steps[1:][earlier_maximums < later_minimums].tolist()
        boundaries = [step for step in boundaries if steps.start <= step <= steps.stop]
        self.steps = range(min(boundaries, default=0), max(boundaries, default=0))

    def _compute_rate(self, batch_steps: list[int]) -> float:
        numbers = {get_batch_number(self._parameters, x) for x in batch_steps if x in self.steps}
        return 60 * len(numbers) / (len(self.steps) * self._parameters.step_period_s)

    def compute_edge_rates(self, log: list[SavedStep], neighbors: list[str]) -> dict[str, float]:
        """Return by neighbor the rate of the batches whose gradient the site of `log` applied."""
        batch_steps = defaultdict(list)
        for entry in log:
            for neighbor_id, batch_step in entry.gradients:
                batch_steps[neighbor_id].append(batch_step)
        return {key: self._compute_rate(batch_steps[key]) for key in neighbors}

    def compute_detector_rate(
        self, log: list[SavedStep], blocks: Mapping[str, Sequence[str]], detector_ids: Iterable[str]
    ) -> float:
        """Return the lowest rate of detector_ids. `blocks` has the members by block id.

        A detector is in several of those blocks if its block changed during the run.
        """
        steps, block_ids = defaultdict(list), defaultdict(tuple)
        for entry in log:
            for block_id in entry.trained_blocks:
                steps[block_id].append(entry.step)
        for block_id, members in blocks.items():
            for key in members:
                block_ids[key] += (block_id,)
        return min(
            self._compute_rate([step for block_id in own_ids for step in steps[block_id]])
            for own_ids in {block_ids[key] for key in detector_ids}
        )


def list_blocks(manifest: Manifest, site_id: str) -> dict[str, Sequence[str]]:
    """Return the members of the blocks with which a site starts, by block id."""
    partition = partition_blocks(manifest.sites[site_id].detectors, manifest.links)
    return {f"{compute_block_id(members):08x}": members for members in partition}

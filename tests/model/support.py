"""A road whose detectors are dealt among sites, with readings and a lockstep trainer."""

from itertools import pairwise

import numpy as np

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.edge_layout import compute_edge_slots
from splitcast.model.site_layout import SiteLayout
from splitcast.model.site_model import SiteModel
from splitcast.region.blocks import partition_blocks
from splitcast.region.manifest import Link, Manifest, SiteEntry
from splitcast.schema.readings import ReadingBlock
from tests.history.support import DAY_S, NOON, add_flows, create_parameters, get_labels


def create_manifest(detector_counts, **fields):
    """Every site of detector_counts (site id -> count) is a neighbor of every other."""
    sites = {
        site_id: SiteEntry(
            detectors=tuple(f"{site_id}{index:03}" for index in range(count)),
            neighbors=tuple(other for other in detector_counts if other != site_id),
        )
        for site_id, count in detector_counts.items()
    }
    detectors = [name for site in sites.values() for name in site.detectors]
    road = sorted(detectors, key=lambda name: int(name[-3:]) // 3)
    links = tuple(Link(*pair, 500.0) for pair in pairwise(road))
    return Manifest(parameters=create_parameters(**fields), sites=sites, links=links)


def create_hub_manifest(detector_count, leaf_count, **fields):
    """The road of site "hub" has evenly spaced exits, each to a leaf of 6 detectors."""
    road = tuple(f"hub{index:04}" for index in range(detector_count))
    leaves = {f"leaf{index:02}-": index for index in range(leaf_count)}
    sites, pairs = {"hub": SiteEntry(detectors=road, neighbors=tuple(leaves))}, [*pairwise(road)]
    for leaf_id, index in leaves.items():
        detectors = tuple(f"{leaf_id}{number:03}" for number in range(6))
        sites[leaf_id] = SiteEntry(detectors=detectors, neighbors=("hub",))
        pairs += pairwise([road[index * detector_count // leaf_count], *detectors])
    links = tuple(Link(*pair, 500.0) for pair in pairs)
    return Manifest(parameters=create_parameters(**fields), sites=sites, links=links)


def read_flows(history, start, end):
    """Return [time, detector]: the 5-minute readings with start <= timestamp < end."""
    return get_labels(history, np.arange(start, end, 300) - 600)[:, :, 0]


def generate_flows(detector_count, day_count=7, interval_s=300, mean=100, seed=0):
    """Poisson counts around a daily cycle and a slow fluctuation that all sites share."""
    days = np.arange(day_count * DAY_S // interval_s) * interval_s / DAY_S
    noise = np.random.default_rng(99).standard_normal(24 * 30)
    fluctuation = np.interp(days * 6, np.arange(len(noise)), noise.clip(-3, 3))
    rates = mean * (1 + 0.5 * np.cos(2 * np.pi * days)) * (1 + 0.2 * fluctuation)
    counts = np.random.default_rng(seed).poisson(rates[:, None], (len(days), detector_count))
    return counts.astype(np.float32)


def generate_speeds(detector_count, day_count=7, lead_rows=0, seed=0):
    """5-minute speeds near 100, with queues on the first 3 detectors at times that all sites share.

    They reach this site lead_rows earlier than a site with the default.
    """
    starts = np.random.default_rng(98).random(288 * 30) < 1 / 60
    is_queued = np.convolve(starts, np.ones(12))[lead_rows : lead_rows + day_count * 288] > 0
    noise = np.random.default_rng(seed).lognormal(0, 0.03, (len(is_queued), detector_count))
    return np.float32(
        np.where(is_queued[:, None] & (np.arange(detector_count) < 3), 35, 100) * noise
    )


def add_speeds(history, end, speeds):
    timestamps = end - 300 * np.arange(len(speeds), 0, -1)
    history.add_readings(ReadingBlock(timestamps, history.detector_ids, {"speed": speeds}))


def create_layout(manifest, site_id):
    partition = partition_blocks(manifest.sites[site_id].detectors, manifest.links)
    return SiteLayout(manifest, site_id, partition, compute_edge_slots(manifest, site_id, 3))


class LockstepRegion:
    """Sites that exchange embeddings without delay or quantization."""

    def __init__(self, detector_counts, config=None, manifest=None, **fields):
        manifest = manifest or create_manifest(detector_counts, **{"replay": True} | fields)
        self.manifest = manifest
        self.models, self.histories = {}, {}
        for seed, (site_id, site) in enumerate(manifest.sites.items()):
            partition = partition_blocks(site.detectors, manifest.links)
            self.models[site_id] = SiteModel(manifest, site_id, config or ModelConfig(), partition)
            self.clear_history(site_id)
            flows = generate_flows(
                len(site.detectors), 7, manifest.parameters.interval_s, seed=seed
            )
            add_flows(self.histories[site_id], NOON, flows)

    def route_messages(self, outgoing, site_id):
        sites = self.manifest.sites
        rows = [outgoing[n][sites[n].neighbors.index(site_id)] for n in sites[site_id].neighbors]
        return np.array(rows, np.float32).reshape(outgoing[site_id].shape)

    def encode_batch(self, site_id, step=0):
        return self.models[site_id].encode_batch(self.histories[site_id], step, NOON)

    def clear_history(self, site_id):
        detector_ids = self.manifest.sites[site_id].detectors
        parameters, partition = (
            self.manifest.parameters,
            partition_blocks(detector_ids, self.manifest.links),
        )
        self.histories[site_id] = (
            SiteHistory(parameters, detector_ids, partition=partition)
            if partition[1:]
            else History(parameters, detector_ids)
        )
        return self.histories[site_id]

    def train_steps(self, step_count, first_step=0):
        returned = {site_id: [] for site_id in self.models}
        for step in range(first_step, first_step + step_count):
            batches = {site_id: self.encode_batch(site_id, step) for site_id in self.models}
            embeddings = {site_id: batch.embeddings for site_id, batch in batches.items()}
            gradients = {}
            for site_id, model in self.models.items():
                received = self.route_messages(embeddings, site_id)
                mask = np.ones(received.shape[:2], bool)
                result = model.train_batch(batches[site_id], received, mask, returned[site_id])
                gradients[site_id] = result.gradients
                model.prepare_batches(step)
            returned = {s: [(batches[s], self.route_messages(gradients, s))] for s in self.models}

    def predict_site(self, site_id, origin=NOON, use_neighbors=True):
        return self.get_prediction(site_id, origin, use_neighbors).values

    def get_prediction(self, site_id, origin=NOON, use_neighbors=True):
        encodings = {
            name: model.create_forecaster().encode_live(self.histories[name], origin)
            for name, model in self.models.items()
        }
        sent = {
            name: np.pad(item.embeddings, [(0, 0), (0, 2 - item.embeddings.shape[1]), (0, 0)])
            for name, item in encodings.items()
        }
        received = self.route_messages(sent, site_id)
        mask = np.full(len(received), use_neighbors)
        return self.models[site_id].create_forecaster().predict(encodings[site_id], received, mask)

"""A short backtest of the middle 20%, without the engine, quantization or pipeline delay.

    python journal/experiments/lockstep_backtest.py DATA/PEMS08/interleaved DATA/PEMS08/readings.npz

EMBEDDING_SIZE=512 with `--model slot_channels=8 --model group_size=1 --model encoder_width=32`
sends 8 channels for every single detector. See journal/model-architecture.md.
"""

import os

from splitcast.protocol import messages

messages.EMBEDDING_SIZE = int(os.environ.get("EMBEDDING_SIZE", messages.EMBEDDING_SIZE))

# ruff: noqa: E402  (the model reads EMBEDDING_SIZE at import)
import click
import numpy as np

from splitcast.cli.evaluate import parse_model_config
from splitcast.cli.options import EXISTING_DIRECTORY, EXISTING_FILE
from splitcast.evaluation.backtest import load_inputs
from splitcast.evaluation.feeds import HIDDEN_S
from splitcast.model.features import build_inputs
from splitcast.model.history import History
from splitcast.model.network import screen_embeddings
from splitcast.model.site_model import SiteModel
from splitcast.protocol.batch_schedule import get_batch_origins
from splitcast.region.topology import extract_site_manifests

BLOCK_ROW_COUNT = 48  # revealed and scored at once; a profile never contains its own day


class Region:
    def __init__(self, manifest, dataset, config, is_isolated):
        self.manifest, self.dataset, self.config = manifest, dataset, config
        self.is_isolated = is_isolated
        self.histories, self.models = {}, {}
        self.step = self.row_count = 0
        self.returned = {site_id: [] for site_id in manifest.sites}
        for site_id in manifest.sites:
            self.reset_site(site_id)

    def reset_site(self, site_id):
        excerpt = extract_site_manifests(self.manifest)[site_id]
        self.histories[site_id] = History(excerpt.parameters, excerpt.sites[site_id].detectors)
        self.models[site_id] = SiteModel(excerpt, site_id, self.config)
        self.returned[site_id] = []

    def reveal_rows(self, row_count):
        for history in self.histories.values():
            history.add_readings(self.dataset.get_block(self.row_count, row_count))
        self.row_count = row_count

    def route_messages(self, outgoing, site_id):
        sites = self.manifest.sites
        rows = [outgoing[n][sites[n].neighbors.index(site_id)] for n in sites[site_id].neighbors]
        return np.stack(rows), np.full((len(rows), len(rows[0])), not self.is_isolated)

    def train_step(self):
        self.step += 1
        origin = self.dataset.get_time(self.row_count)
        origins = get_batch_origins(self.manifest.parameters, self.step, origin)
        batches = {
            site_id: model.encode_batch(self.histories[site_id], self.step, origins)
            for site_id, model in self.models.items()
        }
        embeddings = {site_id: batch.embeddings for site_id, batch in batches.items()}
        gradients = {
            site_id: model.train_batch(
                batches[site_id], *self.route_messages(embeddings, site_id), self.returned[site_id]
            ).gradients
            for site_id, model in self.models.items()
        }
        for site_id, batch in batches.items():
            self.returned[site_id] = [(batch, self.route_messages(gradients, site_id)[0])]

    def predict_origins(self, origins, hidden_s):
        """Return [joint or fallback, origin, detector, horizon]. Only the own feed is hidden."""
        forecasters = {name: model.create_forecaster() for name, model in self.models.items()}
        embeddings, forecasts = {}, []
        for site_id, forecaster in forecasters.items():
            inputs = build_inputs(self.histories[site_id].read_window(origins))
            network = forecaster._network
            pooling = network.disclosure.compute_pooling(inputs)
            embeddings[site_id], _ = network.encoder.forward(
                forecaster._weights, inputs.features, pooling
            )
        for site_id, forecaster in forecasters.items():
            inputs = build_inputs(self.histories[site_id].read_window(origins, hidden_s))
            received, mask = screen_embeddings(*self.route_messages(embeddings, site_id))
            arguments = forecaster._weights, forecaster._attention, inputs.features, received
            corrections = [
                forecaster._network.forward(*arguments, presence).corrections
                for presence in (mask * forecaster._neighbor_weights, np.zeros(mask.shape, "f4"))
            ]
            forecasts.append(np.fmax(inputs.baseline + inputs.unit * corrections, 0))
        return np.concatenate(forecasts, axis=3).transpose(0, 2, 3, 1)


@click.command(context_settings={"show_default": True})
@click.argument("topology", type=EXISTING_DIRECTORY)
@click.argument("readings", type=EXISTING_FILE)
@click.option("--target", default="flow")
@click.option("--initial-updates", default=10_000)
@click.option("--later-updates", default=8000, help="Spread over the scored span.")
@click.option("--local", "is_isolated", is_flag=True, help="Deliver no embedding.")
@click.option("--reset", is_flag=True, help="Score one site whose neighbors lose everything.")
@click.option("--model", multiple=True, callback=parse_model_config)
def main(topology, readings, target, initial_updates, later_updates, is_isolated, reset, model):
    manifest, dataset = load_inputs(topology, readings, target)
    region = Region(manifest, dataset, model, is_isolated)
    rows = range(dataset.row_count * 3 // 5, dataset.row_count * 4 // 5)
    region.reveal_rows(rows.start)
    for _ in range(initial_updates):
        region.train_step()
    first_id, first_site = next(iter(manifest.sites.items()))
    for site_id in first_site.neighbors if reset else ():
        region.reset_site(site_id)
        region.models[first_id].reset_neighbor(site_id)

    forecasts = {"all": [], "feed_outage": []}
    starts = rows[::BLOCK_ROW_COUNT]
    for start in starts:
        region.reveal_rows(min(start + BLOCK_ROW_COUNT, rows.stop))
        origins = np.array([dataset.get_time(row) for row in range(start, region.row_count)])
        for condition, blocks in forecasts.items():
            blocks.append(region.predict_origins(origins, HIDDEN_S[condition]))
        for _ in range(later_updates // len(starts)):
            region.train_step()

    columns = slice(len(first_site.detectors) if reset else None)
    for condition, blocks in forecasts.items():
        errors = np.abs(np.concatenate(blocks, axis=1) - dataset.compute_labels(rows))
        joint, fallback = np.nanmean(errors[:, :, columns], axis=(1, 2, 3), dtype=float)
        print(f"{condition}: joint {joint:.4f}, fallback {fallback:.4f}")


if __name__ == "__main__":
    main()

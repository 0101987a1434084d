"""Time the model's share of an update in many processes, whose steps evict each other's caches.

Each process is a site of 50 detectors and 6 neighbors that receives its own messages, and sleeps
between steps. The figures are thread CPU time in microseconds per step.
"""

import argparse
import time
from collections import Counter, deque
from functools import partial
from multiprocessing import get_context
from types import SimpleNamespace

import splitcast  # noqa: F401  (limits the BLAS threads before NumPy loads)

# isort: split
from splitcast.engine.shedding import UpdateShedder
from splitcast.engine.stash import ReturnedGradients, Stash
from splitcast.engine.trainer import SplitTrainer
from splitcast.history.history import History
from splitcast.model.batches import BatchCache
from splitcast.model.block_network import BlockNetwork
from splitcast.model.config import ModelConfig
from splitcast.model.online_encoder import OnlineEncoder
from splitcast.model.online_member import OnlineMember
from splitcast.model.optimizer import Optimizer
from splitcast.model.quantity_model import QuantityModel
from splitcast.model.samples import SampleReader
from splitcast.model.site_model import SiteModel
from splitcast.protocol.messages import PIPELINE_DEPTH
from splitcast.region.topology import build_manifest
from splitcast.schema.region_parameters import RegionParameters
from splitcast.simulation.topology import generate_topology
from splitcast.simulation.traffic import generate_site_readings
from splitcast.system.tuning import configure_process, release_free_memory

DAY_S = 86400
END = 20_000 * DAY_S + 12 * 3600
STEPS_PER_READING = 120
WARM_UP_COUNT = 70
TOTAL_PARTS = [(SplitTrainer, "run_step"), (SiteModel, "prepare_batches")]
DETAILED_PARTS = [
    (SiteModel, "train_batch"),
    (OnlineMember, "backpropagate_labels"),
    (OnlineEncoder, "compute_embeddings"),
    (OnlineEncoder, "add_gradients"),
    (Optimizer, "apply_gradient"),
    (QuantityModel, "_switch_blocks"),
    (BatchCache, "get_batch"),
    (SampleReader, "read_training_inputs"),
    (BlockNetwork, "run_trunk"),
]

totals = Counter()
site = SimpleNamespace()  # the forked processes inherit it


def add_timer(owner, name):
    function = getattr(owner, name)

    def run_timed(*arguments):
        start = time.thread_time()
        result = function(*arguments)
        totals[name] += time.thread_time() - start
        return result

    setattr(owner, name, run_timed)


def split_rows(rows, names):
    size = len(rows) // len(names)
    return {name: rows[index * size : (index + 1) * size] for index, name in enumerate(names)}


def run_site(arguments, start_time, index):
    parameters, names = site.manifest.parameters, site.manifest.sites[site.site_id].neighbors
    model, stash = SiteModel(site.manifest, site.site_id, ModelConfig()), Stash(parameters, 1, {})
    neighbors = {name: SimpleNamespace(training_messages={}, shared_messages={}) for name in names}
    trainer, shedder = (
        SplitTrainer(parameters, model, site.history, neighbors, stash),
        UpdateShedder(),
    )
    returned = deque()
    stash.take_gradients = lambda _: [returned.pop()] if returned else []
    for count in range(WARM_UP_COUNT + arguments.steps):
        due = start_time + (count + index / arguments.processes) * arguments.period
        time.sleep(max(due - time.time(), arguments.period / 2))
        if count == WARM_UP_COUNT:
            totals.clear()
        step = count + 2 * index
        origin = END + step // STEPS_PER_READING * 60
        result = trainer.run_step(step, origin, shedder, False)
        model.prepare_batches(step)
        if step % STEPS_PER_READING == 0:
            release_free_memory()
        if entry := stash.entries.get(step):
            returned.append(
                ReturnedGradients(step, entry, 1, split_rows(result.gradient_rows, names))
            )
        for name, payload in split_rows(stash.entries[step + PIPELINE_DEPTH].rows, names).items():
            message = SimpleNamespace(payload=payload, origin=origin)
            neighbors[name].training_messages[step + PIPELINE_DEPTH] = message
    return totals


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, default=32)
    parser.add_argument("--period", type=float, default=0.09, help="seconds between two steps")
    parser.add_argument("--steps", type=int, default=128)
    parser.add_argument("--detail", action="store_true", help="time the parts, which adds time")
    arguments = parser.parse_args()

    configure_process()
    for part in TOTAL_PARTS + DETAILED_PARTS * arguments.detail:
        add_timer(*part)
    parameters = RegionParameters(region_id="benchmark", seed=1, created_at=END)
    site.manifest = manifest = build_manifest(generate_topology(40, seed=1), parameters)
    site.site_id = next(name for name, item in manifest.sites.items() if len(item.neighbors) == 6)
    site.history = History(parameters, manifest.sites[site.site_id].detectors, manifest.links)
    for day in range(END - 28 * DAY_S, END, DAY_S):
        site.history.add_readings(generate_site_readings(manifest, site.site_id, day, day + DAY_S))
    site.history.get_observed_days()
    SiteModel(manifest, site.site_id, ModelConfig()).encode_batch(
        site.history, 0, END
    )  # shares code
    with get_context("fork").Pool(arguments.processes) as pool:
        results = pool.map(partial(run_site, arguments, time.time()), range(arguments.processes), 1)
    sums = sum(results, Counter())
    sums["total"] = sum(sums[name] for _, name in TOTAL_PARTS)
    step_count = arguments.processes * arguments.steps
    print(*(f"{name} {1e6 * x / step_count:.0f}" for name, x in sums.most_common()), sep=" | ")


if __name__ == "__main__":
    main()

"""Times the model's share of an update in many processes, whose steps evict each other's caches.

Usage: cold_update.py SOURCE[,NAME=VALUE]...   SOURCE is a `src` directory. All run at once.
DETAIL=1 adds timers, and KEPT_COUNT sheds all but that many of 12 batches.
"""

# ruff: noqa: E402
import os
import subprocess
import sys
import time
from collections import Counter
from multiprocessing import get_context
from types import SimpleNamespace

PROCESS_COUNT, PERIOD_S, WARM_UP_COUNT, STEP_COUNT = (
    32,
    0.09,
    int(os.environ.get("WARM_UP", "20")),
    128,
)
DAY_S = 86400
END = 20_000 * DAY_S + 12 * 3600

if "START_TIME" not in os.environ:
    children, environment = [], os.environ | {"START_TIME": str(time.time() + 3)}
    for argument in sys.argv[1:]:
        settings = dict(x.split("=", 1) for x in f"PYTHONPATH={argument}".split(","))
        settings["LABEL"] = argument
        children.append(subprocess.Popen([sys.executable, __file__], env=environment | settings))
    for child in children:
        child.wait()
    sys.exit()

from splitcast.engine.checkpoint import pack_arrays
from splitcast.engine.shedding import UpdateShedder
from splitcast.engine.stash import Stash
from splitcast.engine.trainer import SplitTrainer
from splitcast.history.history import History
from splitcast.model import batches, online_encoder, online_member, optimizer
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.protocol.messages import PIPELINE_DEPTH, MessageKind
from splitcast.region.manifest import RegionParameters
from splitcast.region.topology import build_manifest
from splitcast.simulation.topology import generate_topology
from splitcast.simulation.traffic import generate_site_readings
from splitcast.site.tuning import configure_process
from splitcast.storage.deltas import DeltaCoder

totals = Counter()


def add_timer(function):
    def run_timed(*arguments):
        start = time.thread_time()
        result = function(*arguments)
        totals[function.__name__] += time.thread_time() - start
        return result

    return run_timed


def run_site(index):
    """The site receives its own messages."""
    model, stash, shedder = (
        SiteModel(manifest, site_id, ModelConfig()),
        Stash(1, Counter()),
        UpdateShedder(),
    )
    shedder.kept_count = int(os.environ.get("KEPT_COUNT", "12"))
    neighbors = {
        x: SimpleNamespace(training_messages={}) for x in manifest.sites[site_id].neighbors
    }
    run_step = add_timer(SplitTrainer(parameters, model, history, neighbors, stash).run_step)
    state = pack_arrays(model.get_state())
    encode_delta = add_timer(DeltaCoder(state["weights"].data).encode_delta)

    @add_timer
    def pack_state():
        return pack_arrays(model.get_state(), state)

    for count in range(WARM_UP_COUNT + STEP_COUNT):
        due = float(os.environ["START_TIME"]) + (count + index / PROCESS_COUNT) * PERIOD_S
        time.sleep(max(due - time.time(), PERIOD_S / 2))
        if count == WARM_UP_COUNT:
            totals.clear()
        step = count + 2 * index
        result = run_step(step, END + step // 120 * 60, shedder)
        if result.loss is not None:
            state = pack_state()
            totals["bytes"] += sum(map(len, encode_delta(state["weights"].data))) / 1e6
        for name, message in result.messages:
            if message.kind is MessageKind.GRADIENT:
                stash.accept_gradient(name, message)
            else:
                neighbors[name].training_messages[step + PIPELINE_DEPTH] = message
                stash.entries[step + PIPELINE_DEPTH].awaited.add(name)
    return totals


for owner, name in (
    (SiteModel, "encode_batch"),
    (SiteModel, "train_batch"),
    (batches.BatchCache, "get_batch"),
    (online_member.OnlineMember, "backpropagate_labels"),
    (online_encoder.OnlineEncoder, "add_gradients"),
    (optimizer.Optimizer, "apply_gradient"),
):
    if "DETAIL" in os.environ:
        setattr(owner, name, add_timer(getattr(owner, name)))
configure_process()
parameters = RegionParameters(region_id="benchmark", seed=1, created_at=END)
manifest = build_manifest(generate_topology(40, seed=1), parameters)
site_id = next(name for name, site in manifest.sites.items() if len(site.neighbors) == 6)
history = History(parameters, manifest.sites[site_id].detectors, manifest.links)
for day in range(END - 28 * DAY_S, END, DAY_S):
    history.add_readings(generate_site_readings(manifest, site_id, day, day + DAY_S))
history.get_observed_days()
with get_context("fork").Pool(PROCESS_COUNT) as pool:
    sums = sum(pool.map(run_site, range(PROCESS_COUNT), 1), Counter())
sums["total"] = sums["run_step"] + sums["pack_state"] + sums["encode_delta"]
means = (f"{x} {1e6 * y / PROCESS_COUNT / STEP_COUNT:.0f}" for x, y in sorted(sums.items()))
print(os.environ["LABEL"], *means, sep=" | ")

"""Data-parallel training of the product's weights and of the control's, on the same rows.

Worker processes add gradients to a shared sum without waiting for each other, so a gradient is
about two updates old. Each machine owns some tensors: it sums their gradients from all machines,
updates them and sends them back. A faster machine adds more gradients to each update.
"""

import itertools
import math
import multiprocessing
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from pretraining.episode import Conditions, Episode
from pretraining.loss import compute_episode_gradient
from pretraining.optimizer import TensorOptimizer
from pretraining.peers import TIMEOUT_S, Peers
from pretraining.tasks import Task
from splitcast.model import network
from splitcast.model.features import ENCODER_FEATURE_COUNT, FEATURES
from splitcast.model.parameters import (
    SHIPPED_WEIGHTS,
    ParameterLayout,
    Tensors,
    load_pretrained_weights,
    select_member,
)
from splitcast.model.window import TRAINING_LAGS
from splitcast.schema.arrays import Floats
from splitcast.system.tuning import configure_process

EPISODE_POOL_SIZE = 8  # per process
BATCHES_PER_NEW_EPISODE = 100
ROW_COUNT = 4  # per batch
GRADIENT_LIMIT = 10.0  # L2 norm per batch
WARM_UP_STEPS = 300
REPORT_STEPS = 500
FORECAST_LAGS = np.arange(1, 56)

_CONTEXT = multiprocessing.get_context("fork")


@dataclass(frozen=True)
class TrainingOptions:
    step_count: int
    process_count: int
    learning_rate: float
    trunk_width: int
    frozen_width: int
    online_width: int
    seed: int
    initial_directory: Path | None = None  # of weights to fine-tune, which define the widths
    batch_count: int = 1  # that an update waits for, per process


class SharedState:
    """The memory that one machine's processes share. The condition guards all but the weights."""

    def __init__(self, layout: ParameterLayout) -> None:
        self.layout, self.condition = layout, _CONTEXT.Condition()
        self.weights, self.gradient = _allocate_shared(2, layout.size)
        self.batch_count = _allocate_shared(1)  # in `gradient`
        self.scores = _allocate_shared(len(SHIPPED_WEIGHTS), 2, 2)  # summed since the last report

    def add_gradient(self, gradient: Floats, scores: Floats) -> None:
        with self.condition:
            self.gradient += gradient
            self.scores += scores
            self.batch_count += 1
            self.condition.notify()

    def take_gradient(self, min_batch_count: int) -> tuple[Floats, int]:
        with self.condition:
            if not self.condition.wait_for(lambda: self.batch_count >= min_batch_count, TIMEOUT_S):
                raise RuntimeError(f"the worker processes added no gradient for {TIMEOUT_S} s")
            result = self.gradient.copy(), int(self.batch_count[0])
            self.gradient[:] = self.batch_count[:] = 0
        return result


def train_weights(tasks: list[Task], options: TrainingOptions, peers: Peers, output: Path) -> None:
    """Write each of SHIPPED_WEIGHTS to the directory `output`."""
    directory = options.initial_directory
    initial = read_weights(directory) if directory else _create_weights(options)
    owned = _assign_tensors(initial, peers.count)
    state = SharedState(ParameterLayout({x: initial[x].shape for names in owned for x in names}))
    weights = state.layout.create_views(state.weights)
    for name, tensor in weights.items():
        tensor[:] = initial[name]
    workers = [
        _CONTEXT.Process(target=_add_gradients, args=(state, tasks, [options.seed, peers.index, i]))
        for i in range(options.process_count)
    ]
    for worker in workers:
        worker.start()
    try:
        for _ in _run_updates(state, owned, options, peers):
            if exit_codes := [worker.exitcode for worker in workers if not worker.is_alive()]:
                raise RuntimeError(f"worker processes exited with statuses {exit_codes}")
            save_weights(weights, output)
    finally:
        for worker in workers:
            worker.kill()
            worker.join()
    save_weights(weights, output)


def _run_updates(
    state: SharedState, owned: list[list[str]], options: TrainingOptions, peers: Peers
) -> Iterator[None]:
    """Yield after every report."""
    weights = state.layout.create_views(state.weights)
    optimizers = {
        name: TensorOptimizer(name, weights[name])
        for name in owned[peers.index]
        # Fine-tuning keeps the encoder, so that an embedding reveals what it did before.
        if not (options.initial_directory and ".encoder." in name)
    }
    spans = list(map(state.layout.get_span, owned))
    own_span = spans[peers.index]
    received = np.zeros((peers.count, own_span.stop - own_span.start), np.float32)
    start_time, batch_count = time.monotonic(), 0
    for step in range(1, options.step_count + 1):
        gradient, count = state.take_gradient(options.process_count * options.batch_count)
        peers.exchange_arrays([gradient[span] for span in spans], received)
        gradient[own_span] += received.sum(axis=0)
        gradients = state.layout.create_views(gradient)
        fraction = min(step / WARM_UP_STEPS, 1, 1.25 * (1 - step / options.step_count))
        for name, optimizer in optimizers.items():
            optimizer.apply_gradient(gradients[name], options.learning_rate * fraction)
        parts = [state.weights[span] for span in spans]
        peers.exchange_arrays([parts[peers.index]] * peers.count, parts)
        batch_count += count
        if step % REPORT_STEPS == 0:
            with state.condition:
                scores = (state.scores.astype(float) / batch_count).round(4).tolist()
                state.scores[:] = 0
            elapsed_s = time.monotonic() - start_time
            print(
                f"step {step}, {elapsed_s:.0f} s, {batch_count} batches: {scores}", file=sys.stderr
            )
            batch_count = 0
            yield


def _add_gradients(state: SharedState, tasks: list[Task], seed: list[int]) -> None:
    configure_process()
    random, shares = np.random.default_rng(seed), np.array([share for _, _, share in tasks])
    vectors = np.stack([state.weights, state.weights])
    weights, gradients = (
        {name: select_member(state.layout.create_views(item), name) for name in SHIPPED_WEIGHTS}
        for item in vectors
    )

    def create_episode() -> Episode:
        road_network, target, _ = tasks[random.choice(len(tasks), p=shares / shares.sum())]
        return Episode(random, road_network, target, weights["joint"], Conditions())

    episodes = [create_episode() for _ in range(EPISODE_POOL_SIZE)]
    for index in itertools.count(random.integers(BATCHES_PER_NEW_EPISODE)):
        if index % BATCHES_PER_NEW_EPISODE == 0:
            episodes = [*episodes[1:], create_episode()]
        episode = episodes[random.integers(len(episodes))]
        inputs = episode.draw_rows(ROW_COUNT, TRAINING_LAGS if index % 5 else FORECAST_LAGS)
        vectors[0] = state.weights
        scores = [
            compute_episode_gradient(episode, inputs, weights[x], x == "joint", gradients[x])
            for x in SHIPPED_WEIGHTS
        ]
        if math.isfinite(norm := float(np.linalg.norm(vectors[1]))):
            vectors[1] /= max(norm / GRADIENT_LIMIT, 1)
            state.add_gradient(vectors[1], np.float32(scores))


def _create_weights(options: TrainingOptions) -> Tensors:
    """Return the same tensors for each of SHIPPED_WEIGHTS, which prefixes their names."""
    widths = {part: getattr(options, f"{part}_width") for part in network.LAYER_COUNTS}
    random, weights = np.random.default_rng(options.seed), {}
    for name, shape in network.get_shapes(widths).items():
        tensor = random.standard_normal(shape, np.float32) / shape[1] ** 0.5
        is_output = name.endswith(("output", "gates", "sides", "queries", "scores", "congestion"))
        tensor *= 0.05 if is_output else 0.7
        if name.endswith("_logits"):
            tensor += 0.3
        if name.endswith((".input", "encoder.hidden")):  # only a site learns its covariates
            tensor[:, FEATURES["covariates"]] = 0
        if name == "encoder.output":
            tensor[:, -ENCODER_FEATURE_COUNT:] = 0
        weights |= {f"{prefix}.{name}": tensor for prefix in SHIPPED_WEIGHTS}
    return weights


def read_weights(directory: Path) -> Tensors:
    """Return the tensors of each of SHIPPED_WEIGHTS, which prefixes their names."""
    return {
        f"{prefix}.{name}": tensor
        for prefix in SHIPPED_WEIGHTS
        for name, tensor in load_pretrained_weights(str(directory / f"{prefix}.npz")).items()
    }


def _assign_tensors(tensors: Tensors, machine_count: int) -> list[list[str]]:
    """Return each machine's tensors, with about equal total sizes."""
    if machine_count > len(tensors):
        raise ValueError(f"machine_count is {machine_count}; expected at most {len(tensors)}")
    owned: list[list[str]] = [[] for _ in range(machine_count)]
    for name in sorted(tensors, key=lambda name: -tensors[name].size):
        min(owned, key=lambda names: sum(tensors[x].size for x in names)).append(name)
    return owned


def save_weights(weights: Tensors, output: Path) -> None:
    for name in SHIPPED_WEIGHTS:
        tensors = sorted(select_member(weights, name).items())
        np.savez(output / name, **{key: item.astype(np.float16) for key, item in tensors})


def _allocate_shared(*shape: int) -> Floats:
    return np.frombuffer(_CONTEXT.RawArray("f", math.prod(shape)), np.float32).reshape(shape)

"""Data-parallel training of the reliability network, on one machine.

Each process follows SEQUENCE_COUNT detectors of its own episodes, a chunk of bins at a time. The
network's state passes from chunk to chunk, and its gradient does not.
"""

import itertools
import multiprocessing
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from pretraining.optimizer import TensorOptimizer
from pretraining.reliability.episode import Labels, build_episode
from pretraining.tasks import Task
from pretraining.training import SharedState
from splitcast.compiler.autodiff import Tape, compute_gradients, get_value
from splitcast.history.screening.reliability import network
from splitcast.history.screening.reliability.checker import JUDGED_TARGETS
from splitcast.model.network import compute_probabilities
from splitcast.model.parameters import ParameterLayout, Tensors
from splitcast.schema.arrays import Floats
from splitcast.system.tuning import configure_process

EPISODE_POOL_SIZE = 32  # per process; each takes about 17 MB
BATCHES_PER_NEW_EPISODE = 150
SEQUENCE_COUNT, CHUNK_LENGTH, CHUNK_COUNT = 48, 192, 12  # a sequence of 5-minute bins is 8 days
FAULT_LOSS_WEIGHT = 0.5
GRADIENT_LIMIT = 1.0  # L2 norm per batch
WARM_UP_STEPS = 100
REPORT_STEPS = 1000


@dataclass(frozen=True)
class ReliabilityOptions:
    step_count: int
    process_count: int
    learning_rate: float
    seed: int
    initial_path: Path | None = None  # of weights to fine-tune


def train_reliability(tasks: list[Task], options: ReliabilityOptions, output: Path) -> None:
    """Write the weights to the file `output`, at every report and at the end."""
    state = SharedState(ParameterLayout(network.get_shapes()))
    weights = state.layout.create_views(state.weights)
    _initialize_weights(np.random.default_rng(options.seed), weights)
    if options.initial_path:
        for name, tensor in np.load(options.initial_path).items():
            weights[name][:] = tensor
    optimizers = {name: TensorOptimizer(name, tensor) for name, tensor in weights.items()}
    tasks = [task for task in tasks if task[1] in JUDGED_TARGETS]
    workers = [
        multiprocessing.get_context("fork").Process(
            target=_add_gradients, args=(state, tasks, [options.seed, index])
        )
        for index in range(options.process_count)
    ]
    for worker in workers:
        worker.start()
    try:
        start_time, batch_count = time.monotonic(), 0
        for step in range(1, options.step_count + 1):
            gradient, count = state.take_gradient(options.process_count)
            fraction = min(step / WARM_UP_STEPS, 1 - step / options.step_count)
            for name, term in state.layout.create_views(gradient).items():
                optimizers[name].apply_gradient(term, options.learning_rate * fraction)
            batch_count += count
            if step % REPORT_STEPS == 0 or step == options.step_count:
                with state.condition:
                    losses, state.scores[:] = state.scores[0, 0] / batch_count, 0
                elapsed_s, batch_count = time.monotonic() - start_time, 0
                print(f"step {step}, {elapsed_s:.0f} s: {losses}", file=sys.stderr)
                np.savez(output, **{name: x.astype(np.float16) for name, x in weights.items()})
    finally:
        for worker in workers:
            worker.kill()
            worker.join()


def compute_chunk_gradient(
    weights: Tensors, cells: Floats, states: Floats
) -> tuple[Floats, Floats, Floats]:
    """Return the flat gradient of cells [bin, feature + label, N], both losses, and the states."""
    labels = Labels(*cells[:, network.FEATURE_COUNT :].swapaxes(0, 1))
    watched, features = Tape().watch_tensors(weights), cells[:, : network.FEATURE_COUNT]
    logits, memories = network.run_network(watched, features, states, _record_recurrence)
    values, is_wrong = get_value(logits), labels.is_wrong[:, None]
    loss_weights = np.empty_like(values)
    loss_weights[:, network.FAULT_OUTPUT] = FAULT_LOSS_WEIGHT * labels.fault_weight
    loss_weights[:, network.MASK_OUTPUT] = labels.mask_weight
    loss_weights /= is_wrong.size
    seed = (compute_probabilities(values) - is_wrong) * loss_weights
    gradients = compute_gradients([(logits, seed)], list(watched.values()))
    losses = ((np.logaddexp(0, values) - values * is_wrong) * loss_weights).sum(axis=(0, 2))
    last_states = np.stack([get_value(memory)[-1] for memory in memories])
    return np.concatenate(gradients, axis=None), losses, last_states


def _record_recurrence(decays: Floats, terms: Floats, state: Floats) -> Floats:
    """Run `network.run_recurrence` on tensors. Its gradient is the same recurrence in reverse."""
    factors = get_value(decays)
    results = network.run_recurrence(factors, get_value(terms).copy(), state)
    previous = np.concatenate([state[None], results[:-1]])

    def pull_back(gradient: Floats) -> Floats:
        totals = gradient.copy()
        network.run_recurrence(factors[:0:-1], totals[-2::-1], totals[-1])
        return totals

    return (decays * previous + terms).derive(results, pull_back)


def _add_gradients(state: SharedState, tasks: list[Task], seed: list[int]) -> None:
    configure_process()
    states = np.zeros((network.LAYER_COUNT, network.WIDTH, SEQUENCE_COUNT), np.float32)
    for cells, is_new in _generate_chunks(np.random.default_rng(seed), tasks):
        weights = state.layout.create_views(state.weights.copy())
        gradient, losses, states = compute_chunk_gradient(weights, cells, states * ~is_new)
        state.add_gradient(gradient / max(np.linalg.norm(gradient) / GRADIENT_LIMIT, 1), losses)


def _generate_chunks(
    random: np.random.Generator, tasks: list[Task]
) -> Iterator[tuple[Floats, Floats]]:
    """Yield cells [CHUNK_LENGTH, feature + label, N], and which sequences [N] begin with them."""
    shares = np.array([share for _, _, share in tasks])
    episodes: list[Floats] = []

    def draw_sequence(chunk_count: int) -> Floats:
        lengths = np.array([len(item) for item in episodes]) ** 0.5
        episode = episodes[random.choice(len(episodes), p=lengths / lengths.sum())]
        start = random.integers(len(episode) // CHUNK_LENGTH) * CHUNK_LENGTH
        return episode[start : start + chunk_count * CHUNK_LENGTH].copy()

    sequences = [np.empty(0)] * SEQUENCE_COUNT
    for index in itertools.count():
        # The pool fills faster at first, so that training starts at once.
        if index % (BATCHES_PER_NEW_EPISODE if len(episodes) == EPISODE_POOL_SIZE else 10) == 0:
            road_network, target, _ = tasks[random.choice(len(tasks), p=shares / shares.sum())]
            episode = build_episode(random, road_network, target)
            episodes = [*episodes[1 - EPISODE_POOL_SIZE :], episode]
        is_new = np.array([len(item) < CHUNK_LENGTH for item in sequences])
        for position in np.flatnonzero(is_new):
            sequences[position] = draw_sequence(random.integers(CHUNK_COUNT // 2, CHUNK_COUNT + 1))
        chunks = [item[:CHUNK_LENGTH] for item in sequences]
        sequences = [item[CHUNK_LENGTH:] for item in sequences]
        yield np.stack(chunks, dtype=np.float32).transpose(1, 2, 0).copy(), is_new


def _initialize_weights(random: np.random.Generator, weights: Tensors) -> None:
    for name, tensor in weights.items():
        tensor[:] = random.standard_normal(tensor.shape) * 0.7 / tensor.shape[1] ** 0.5
        if name.startswith("bias"):  # memories of 2 to 1,000 bins
            tensor[:, 0] = -np.linspace(0, 3.5, len(tensor))

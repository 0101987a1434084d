"""Synchronous data-parallel training. Each process draws episodes and updates some tensors."""

import multiprocessing
import sys
import time
from dataclasses import dataclass
from multiprocessing.synchronize import Barrier

import numpy as np

from pretraining.episode import Conditions, Episode
from pretraining.networks import RoadNetwork
from pretraining.optimizer import TensorOptimizer
from splitcast.history.arrays import Floats, Integers
from splitcast.model import network
from splitcast.model.autodiff import Tape, compute_gradients, get_value
from splitcast.model.features import ENCODER_FEATURE_COUNT, FEATURES
from splitcast.model.parameters import (
    MEMBERS,
    ParameterLayout,
    Tensors,
    get_pretrained_shapes,
    select_member,
)
from splitcast.model.window import TRAINING_LAGS
from splitcast.region.manifest import Quantity
from splitcast.site.tuning import configure_process

EPISODE_POOL_SIZE = 20  # per process
STEPS_PER_NEW_EPISODE = 60
EPISODES_PER_STEP = 4  # per process
ROW_COUNT = 4  # per episode and step
WARM_UP_STEPS = 200
REPORT_STEPS = 1000
FORECAST_LAGS = np.arange(1, 56)
INTERVAL_LOSS_WEIGHT = 0.3
SIDE_SIGNS = np.array([-1, 1], np.float32)[:, None, None]

Task = tuple[RoadNetwork, Quantity, float]  # the last is its sampling weight


@dataclass(frozen=True)
class TrainingOptions:
    is_joint: bool
    step_count: int
    process_count: int
    learning_rate: float
    frozen_width: int
    online_width: int
    seed: int


def train_weights(tasks: list[Task], options: TrainingOptions) -> Tensors:
    widths = {"frozen": options.frozen_width, "online": options.online_width}
    layout = ParameterLayout(get_pretrained_shapes(widths))
    # The first row holds the weights, and each other row one process's gradient.
    memory = multiprocessing.RawArray("f", (1 + options.process_count) * layout.size)
    vectors = np.frombuffer(memory, np.float32).reshape(-1, layout.size)
    random = np.random.default_rng(options.seed)
    weights = layout.create_views(vectors[0])
    for name, tensor in weights.items():
        tensor[:] = random.standard_normal(tensor.shape) / tensor.shape[1] ** 0.5
        tensor *= 0.05 if name.endswith(("output", "gates", "sides", "queries", ".logits")) else 0.7
        if name.endswith("_logits"):
            tensor += 0.3
        if name.endswith((".input", "encoder.hidden")):  # only a site learns its covariates
            tensor[:, FEATURES["speed"]] = tensor[:, FEATURES["occupancy"]] = 0
    weights["encoder.output"][:, -ENCODER_FEATURE_COUNT:] = 0

    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(options.process_count, timeout=300)
    processes = [
        context.Process(target=_run_process, args=(index, tasks, layout, vectors, barrier, options))
        for index in range(options.process_count)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        if process.exitcode:
            raise RuntimeError(f"a training process exited with status {process.exitcode}")
    return weights


def compute_episode_gradient(
    episode: Episode, lags: Integers, weights: Tensors, is_joint: bool, gradients: Tensors
) -> list[float]:
    """Add one batch's gradient to `gradients`, and return each member's relative error."""
    inputs = episode.draw_inputs(ROW_COUNT, lags)
    watched = Tape().watch_tensors(weights)
    slots = episode.exchange_embeddings(watched, inputs) if is_joint else None
    member_inputs = network.learn_profiles(watched, inputs, episode.site_count)
    targets, label_weights = (
        network.split_blocks(item, episode.site_count)[:, None]
        for item in (inputs.targets, inputs.has_label * inputs.unit)
    )
    label_weights /= episode.error_scale * targets.size
    losses, errors = 0, []
    for member in MEMBERS:
        member_weights = select_member(watched, member)
        attention = network.compute_attention(member_weights, episode.pairs)
        deviations, state = network.forecast_values(member_weights, member_inputs, attention, slots)
        losses = losses + np.abs(deviations - targets)
        if member == "frozen":  # the quantile loss of each side of the interval
            sides = network.forecast_sides(member_weights, state)
            excess = np.maximum((targets - get_value(deviations)) * SIDE_SIGNS - sides, 0)
            side_losses = (excess + sides * network.INTERVAL_TAIL).sum(1, keepdims=True)
            losses = losses + side_losses * INTERVAL_LOSS_WEIGHT
        errors.append(float(np.vdot(np.abs(get_value(deviations) - targets), label_weights)))
    results = compute_gradients([(losses, label_weights)], list(watched.values()))
    for gradient, result in zip(gradients.values(), results, strict=True):
        if result is not None:
            gradient += result
    return errors


def _run_process(
    index: int,
    tasks: list[Task],
    layout: ParameterLayout,
    vectors: Floats,
    barrier: Barrier,
    options: TrainingOptions,
) -> None:
    configure_process()
    random = np.random.default_rng([options.seed, index])
    weights, *all_gradients = map(layout.create_views, vectors)
    by_size = sorted(weights, key=lambda name: -weights[name].size)
    optimizers = {
        name: TensorOptimizer(name, weights[name])
        for name in by_size[index :: options.process_count]
    }
    shares = np.array([share for _, _, share in tasks])

    def create_episode() -> Episode:
        road_network, target, _ = tasks[random.choice(len(tasks), p=shares / shares.sum())]
        return Episode(random, road_network, target, weights, Conditions())

    episodes = [create_episode() for _ in range(EPISODE_POOL_SIZE)]
    start_time, errors, gradient = time.monotonic(), [], vectors[1 + index]
    for step in range(1, options.step_count + 1):
        if step % STEPS_PER_NEW_EPISODE == 0:
            episodes = [*episodes[1:], create_episode()]
        gradient.fill(0)
        lags = TRAINING_LAGS if step % 6 else FORECAST_LAGS
        for choice in random.choice(len(episodes), EPISODES_PER_STEP, replace=False):
            errors.append(
                compute_episode_gradient(
                    episodes[choice], lags, weights, options.is_joint, all_gradients[index]
                )
            )
        gradient /= max(1.0, float(np.linalg.norm(gradient)) / EPISODES_PER_STEP)
        barrier.wait()
        fraction = min(step / WARM_UP_STEPS, 1, 1.25 * (1 - step / options.step_count))
        for name, optimizer in optimizers.items():
            total = sum(gradients[name] for gradients in all_gradients)
            optimizer.apply_gradient(total, options.learning_rate * fraction)
        barrier.wait()
        if index == 0 and step % REPORT_STEPS == 0:
            elapsed_s = time.monotonic() - start_time
            print(f"step {step}, {elapsed_s:.0f} s: {np.mean(errors, 0).round(4)}", file=sys.stderr)
            errors = []

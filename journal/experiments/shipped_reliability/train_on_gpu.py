"""python train_on_gpu.py CORPUS OUTPUT_DIRECTORY SECONDS VARIANT...: train the reliability network.

It is `python -m pretraining train-reliability` in JAX. It has run only on a CPU, with TRIAL=1.
A VARIANT is NAME:WIDTH:DATA:DROPPED:DECAY[:INITIAL_FILE]. DATA 1 shows the network what the rules
for single detectors mask, and adds spikes. DROPPED lists features to omit, separated by commas.
"""

import itertools
import multiprocessing
import os
import sys
import threading
import time
from pathlib import Path
from unittest import mock

import numpy as np

from pretraining.networks import read_corpus
from pretraining.optimizer import HIDDEN_NAMES, MOMENTUM_DECAY
from pretraining.reliability import episode, training
from pretraining.tasks import build_tasks
from splitcast.history.screening.causes import Cause
from splitcast.history.screening.reliability import checker, network
from splitcast.system.tuning import configure_process

START_TIME = time.monotonic()
IS_TRIAL = "TRIAL" in os.environ  # a small run on a CPU
CHUNK_LENGTH, FEATURE_COUNT = 256, network.FEATURE_COUNT
SEQUENCE_COUNT, PAGE_CHUNKS, TOTAL_PAGES, STEPS_PER_CALL = (
    (8, 256, 8, 5) if IS_TRIAL else (512, 8192, 200, 50)
)
LEARNING_RATE, RESET_PROBABILITY = 0.004, 0.08
corpus_path, output_directory, duration_s, *specifications = sys.argv[1:]
variants = [item.split(":") for item in specifications]
data_kinds = sorted({int(item[2]) for item in variants})
read_bins, add_faults = checker.ReliabilityChecker._read_bins, episode._add_faults


def read_all_bins(self, numbers, causes):
    def read_rows(rows):
        values = causes.read_rows(rows)
        return values * ~np.isin(values, (Cause.SPIKE, Cause.EXCESS, Cause.STUCK, Cause.DEAD))

    return read_bins(self, numbers, mock.Mock(read_rows=read_rows))


def add_faults_and_spikes(random, truth, target, hour_rows):
    sent, ages = add_faults(random, truth, target, hour_rows)
    is_spike = (random.random(ages.shape) < random.choice([0, 0.002, 0.01])) & (sent[target] > 0)
    sent[target][is_spike] *= random.uniform(3, 10, is_spike.sum())
    return sent, np.maximum(ages, is_spike)


def build_chunks(index):
    configure_process()
    random, kind = np.random.default_rng([SEED, index]), data_kinds[index % len(data_kinds)]
    checker.ReliabilityChecker._read_bins = read_all_bins if kind else read_bins
    episode._add_faults = add_faults_and_spikes if kind else add_faults
    shares = np.array([share for _, _, share in tasks])
    road_network, target, _ = tasks[random.choice(len(tasks), p=shares / shares.sum())]
    try:
        cells = episode.build_episode(random, road_network, target)
    except ValueError as error:  # too few days with readings
        print("episode skipped:", error)
        cells = np.zeros((0, FEATURE_COUNT + 3), np.float16)
    cells = np.nan_to_num(cells[: len(cells) // CHUNK_LENGTH * CHUNK_LENGTH], False, 0, 0, 0)
    return kind, cells.reshape(-1, CHUNK_LENGTH, FEATURE_COUNT + 3)


SEED, process_count = int(os.environ.get("SEED", 0)), 1 if IS_TRIAL else 14
if IS_TRIAL:
    mock.patch("pretraining.tasks.SIMULATION_COUNT", 1).start()
tasks = build_tasks(read_corpus(Path(corpus_path)), process_count)
tasks = [task for task in tasks if task[1] in checker.JUDGED_TARGETS]
pool = multiprocessing.get_context("fork").Pool(process_count)
page_limit, pages = TOTAL_PAGES // len(data_kinds), []


def collect_pages():
    parts, counts = {kind: [] for kind in data_kinds}, dict.fromkeys(data_kinds, 0)
    for kind, chunks in pool.imap_unordered(build_chunks, range(100_000)):
        parts[kind].append(chunks)
        if sum(map(len, parts[kind])) >= PAGE_CHUNKS:
            page, rest = np.split(np.concatenate(parts[kind]), [PAGE_CHUNKS])
            pages.append((kind, counts[kind], page))
            parts[kind], counts[kind] = [rest], counts[kind] + 1


threading.Thread(target=collect_pages, daemon=True).start()

import jax  # noqa: E402 (after the fork)
import jax.numpy as jnp  # noqa: E402


def scan_states(decays, terms, is_reversed=False):
    def combine(first, second):
        return first[0] * second[0], second[0] * first[1] + second[1]

    return jax.lax.associative_scan(combine, (decays, terms), is_reversed)[1]


@jax.custom_vjp
def run_recurrence(decays, terms, state):
    return scan_states(decays, terms.at[0].add(decays[0] * state))


def record_recurrence(decays, terms, state):
    results = run_recurrence(decays, terms, state)
    return results, (decays, jnp.concatenate([state[None], results[:-1]]))


def pull_back(saved, gradient):
    totals = scan_states(jnp.roll(saved[0], -1, 0), gradient, True)
    return totals * saved[1], totals, jnp.zeros_like(totals[0])


run_recurrence.defvjp(record_recurrence, pull_back)


def compute_loss(weights, cells, states, is_used):
    """cells are [bin, sequence, feature + label]."""
    is_wrong, fault_weight, mask_weight = jnp.moveaxis(cells[..., FEATURE_COUNT:], -1, 0)
    hidden = jax.nn.relu(cells[..., :FEATURE_COUNT] @ (weights["input"] * is_used).T)
    last_states = []
    for layer in range(network.LAYER_COUNT):
        gates = hidden @ weights[f"gates{layer}"].T + weights[f"bias{layer}"][:, 0]
        gates = 0.5 + 0.5 * jnp.tanh(gates)
        terms = hidden @ weights[f"values{layer}"].T * gates
        memory = run_recurrence(1 - gates, terms, states[layer])
        hidden += jax.nn.relu(jnp.concatenate([hidden, memory], -1) @ weights[f"reduce{layer}"].T)
        last_states.append(memory[-1])
    logits = hidden @ weights["output"].T
    scales = jnp.stack([training.FAULT_LOSS_WEIGHT * fault_weight, mask_weight], -1)
    losses = ((jax.nn.softplus(logits) - logits * is_wrong[..., None]) * scales).mean((0, 1))
    return losses.sum(), (losses, jnp.stack(last_states))


def orthogonalize(matrix):
    if matrix.shape[0] > matrix.shape[1]:
        return orthogonalize(matrix.T).T
    matrix /= jnp.linalg.norm(matrix) + 1e-20
    for _ in range(5):
        gram = matrix @ matrix.T
        matrix = 3.4445 * matrix + (2.0315 * gram @ gram - 4.775 * gram) @ matrix
    return matrix


@jax.jit
def run_steps(carry, buffer, chunk_count, rate, decay, is_used, key):
    def run_step(carry, key):
        weights, momenta, variances, states, indices = carry
        reset_key, index_key = jax.random.split(key)
        is_new = jax.random.uniform(reset_key, indices.shape) < RESET_PROBABILITY
        drawn = jax.random.randint(index_key, indices.shape, 0, chunk_count)
        indices = jnp.where(is_new, drawn, (indices + 1) % chunk_count)
        cells = buffer[indices].swapaxes(0, 1).astype(jnp.float32)
        gradients, (losses, states) = jax.grad(compute_loss, has_aux=True)(
            weights, cells, states * ~is_new[:, None], is_used
        )
        norm = jnp.sqrt(sum(jnp.square(x).sum() for x in gradients.values()))
        weights, momenta, variances = dict(weights), dict(momenta), dict(variances)
        for name, gradient in gradients.items():
            gradient = gradient / jnp.maximum(norm / training.GRADIENT_LIMIT, 1)
            momenta[name] += (1 - MOMENTUM_DECAY) * (gradient - momenta[name])
            step = MOMENTUM_DECAY * momenta[name] + (1 - MOMENTUM_DECAY) * gradient
            if name.startswith(HIDDEN_NAMES):
                step = orthogonalize(step) * 0.2 * max(step.shape) ** 0.5 + decay * weights[name]
            else:
                variances[name] += 0.005 * (gradient * gradient - variances[name])
                step /= jnp.sqrt(variances[name]) + 1e-10
            weights[name] -= rate * step
        return (weights, momenta, variances, states, indices), losses

    carry, losses = jax.lax.scan(run_step, carry, jax.random.split(key, STEPS_PER_CALL))
    return carry, losses.mean(0)


def create_run(name, width, kind, dropped, decay, initial_path=None):
    network.WIDTH = int(width)
    weights = {key: np.zeros(shape, np.float32) for key, shape in network.get_shapes().items()}
    training._initialize_weights(np.random.default_rng(0), weights)
    if initial_path:
        weights = {key: np.float32(value) for key, value in np.load(initial_path).items()}
    is_used = np.ones(FEATURE_COUNT, np.float32)
    is_used[[int(index) for index in dropped.split(",") if index]] = 0
    zeros = jax.tree.map(np.zeros_like, weights)
    states = np.zeros((network.LAYER_COUNT, SEQUENCE_COUNT, network.WIDTH), np.float32)
    carry = weights, zeros, zeros, states, np.arange(SEQUENCE_COUNT, dtype=np.int32) * 16
    return {"name": name, "kind": int(kind), "options": (float(decay), is_used), "carry": carry}


def advance_run(run, chunk_count, rate, index):
    arguments = buffers[run["kind"]], chunk_count, rate, *run["options"], jax.random.key(index)
    return run_steps(run["carry"], *arguments)


shape = (page_limit * PAGE_CHUNKS, CHUNK_LENGTH, FEATURE_COUNT + 3)
buffers = {kind: jnp.zeros(shape, jnp.float16) for kind in data_kinds}
write_page = jax.jit(
    lambda buffer, page, start: jax.lax.dynamic_update_slice_in_dim(buffer, page, start, 0),
    donate_argnums=0,
)
runs, page_counts = [create_run(*item) for item in variants], dict.fromkeys(data_kinds, 0)
for run in runs:
    jax.block_until_ready(advance_run(run, 1, 0.0, 0))
print(f"compiled at {time.monotonic() - START_TIME:.0f} s", flush=True)
stop_time, first_time, report_time = START_TIME + float(duration_s), None, 0
call_indices, losses = itertools.count(1), []
while True:
    for _ in range(len(pages)):
        kind, number, page = pages.pop(0)
        buffers[kind] = write_page(buffers[kind], page, number % page_limit * PAGE_CHUNKS)
        page_counts[kind] = number + 1
    if min(page_counts.values()) < 2:
        time.sleep(0.1)
        continue
    now, index = time.monotonic(), next(call_indices)
    first_time = first_time or now
    remaining = max((stop_time - now) / (stop_time - first_time), 0)
    rate, results = float(LEARNING_RATE * min(index / 6, remaining)), []
    for run in runs:
        chunk_count = min(page_counts[run["kind"]], page_limit) * PAGE_CHUNKS
        run["carry"], loss = advance_run(run, chunk_count, rate, index)
        results.append(loss)
    losses.append(np.array(results))
    if now > report_time or now > stop_time:
        means, losses, report_time = np.mean(losses, 0).round(4).tolist(), [], now + 15
        print(f"{now - START_TIME:.0f} s, step {index * STEPS_PER_CALL}, {page_counts}: {means}")
        for run in runs:
            weights = jax.tree.map(np.array, run["carry"][0])
            weights["input"] *= run["options"][1]
            np.savez(f"{output_directory}/{run['name']}.npz", **jax.tree.map(np.float16, weights))
    if now > stop_time:
        break
sys.stdout.flush()
for process in multiprocessing.active_children():
    process.kill()
os._exit(0)

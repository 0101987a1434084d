"""The online member's forward and backward pass, differentiated by: tape, autograd or jax."""

import os
import sys
import time

os.environ["XLA_FLAGS"] = "--xla_cpu_multi_thread_eigen=false intra_op_parallelism_threads=1"

import numpy as np
import psutil

from splitcast.model import network
from splitcast.model.autodiff import Tape, compute_gradients
from splitcast.model.parameters import load_pretrained_weights, select_member

random = np.random.default_rng(0)
weights = select_member(load_pretrained_weights("joint"), "online")
weights = {name: item for name, item in weights.items() if not name.endswith("logits")}
shapes = (1, weights["input"].shape[1], 100), (1, 12, 3, 100), (1, 1, 3, 100)
shapes += (1, 4, 50, 50), (1, 4, 96, 50), (1, 7, 2, 96)
data = [random.random(shape, np.float32) for shape in shapes]
eviction_buffer = np.ones(64_000_000, np.uint8)


def compute_errors(weights, data):
    inputs, attention = network.MemberInputs(*data[:3]), network.Attention(*data[3:5], None)
    deviations, _ = network.forecast_values(weights, inputs, attention, network.Slots(data[5]))
    return network.np.abs(deviations)


def run_tape():
    watched = Tape().watch_tensors(weights)
    errors = compute_errors(watched, data)
    return compute_gradients([(errors, np.ones(errors.shape, "f4"))], list(watched.values()))


start_s, initial_bytes = time.process_time(), psutil.Process().memory_full_info().uss
run_step = run_tape
if sys.argv[1] == "autograd":
    import autograd.numpy

    network.np = autograd.numpy
    differentiate = autograd.grad(lambda weights: compute_errors(weights, data).sum())
    run_step = lambda: differentiate(weights)  # noqa: E731
elif sys.argv[1] == "jax":
    import jax

    network.np = jax.numpy
    differentiate = jax.jit(jax.grad(lambda *arguments: compute_errors(*arguments).sum()))
    run_step = lambda: jax.block_until_ready(differentiate(weights, data))  # noqa: E731
run_step()
start_s = time.process_time() - start_s
durations_s = []
for _ in range(200):
    eviction_buffer += 1
    before_s = time.process_time()
    run_step()
    durations_s.append(time.process_time() - before_s)
added_mb = (psutil.Process().memory_full_info().uss - initial_bytes) / 1e6
print(
    f"{sys.argv[1]}: cold {1000 * np.median(durations_s):.2f} ms,",
    f"+{added_mb:.0f} MB, start {start_s:.2f} s",
)

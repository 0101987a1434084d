"""Print the model's CPU ms per step at a site of 5,000 detectors and 38 neighbors.

Usage, in the repository root: PYTHONPATH=SOURCE:. python large_site.py
"""

import time
from collections import Counter

import splitcast  # noqa: F401  (limits the BLAS threads before NumPy loads)

# isort: split
import numpy as np

from splitcast.system.tuning import configure_process
from tests.model import support
from tests.model.support import NOON

configure_process(32 << 20)
manifest = support.create_hub_manifest(5000, 38)
detectors = manifest.sites["hub"].detectors
partition = support.partition_blocks(detectors, manifest.links)
model = support.SiteModel(manifest, "hub", support.ModelConfig(), partition)
history = support.SiteHistory(manifest.parameters, detectors, partition=partition)
support.add_flows(history, NOON, support.generate_flows(5000, 28))
support.add_speeds(history, NOON, support.generate_speeds(5000, 28))
for steps in range(128), range(128, 192), range(192, 320):
    totals, returned = Counter(), []
    for step in steps:
        times = [time.thread_time()]
        batch = model.encode_batch(history, step, NOON)
        times.append(time.thread_time())
        mask = np.ones(batch.embeddings.shape[:2], bool)
        model.train_batch(batch, batch.embeddings, mask, returned)
        model.get_state()
        times.append(time.thread_time())
        model.prepare_batches(step)
        times.append(time.thread_time())
        totals.update(dict(zip(("encode", "train", "prepare"), np.diff(times), strict=True)))
        returned = [(batch, 1e-4 * batch.embeddings)]
    print(steps, *(f"{name} {1000 * x / len(steps):.1f}" for name, x in totals.items()))

"""Runs a splitcast command with Gaussian noise on every embedding (journal/leakage.md).

    NOISE=0.5 python journal/experiments/embedding_noise.py leakage --topology T --readings F

NOISE is relative to the row's root mean square. The noise is a function of the sample's inputs,
because a neighbor receives each sample many times and would average fresh noise away.
"""

import os

import numpy as np

from splitcast.cli.main import main
from splitcast.model.encoder import Encoder
from splitcast.protocol.messages import EMBEDDING_SIZE

NOISE_TABLE = np.random.default_rng(0).standard_normal((16_381, EMBEDDING_SIZE), np.float32)
NOISE_TABLE *= float(os.environ["NOISE"])
forward_without_noise = Encoder.forward


def forward_with_noise(self, weights, features, activity):
    embeddings, activations = forward_without_noise(self, weights, features, activity)
    indices = features[0].sum(axis=1).view(np.uint32) % len(NOISE_TABLE)
    is_used = embeddings != 0
    counts = is_used.sum(axis=2, keepdims=True, dtype=np.float32).clip(1)
    magnitudes = np.sqrt((embeddings**2).sum(axis=2, keepdims=True) / counts)
    return embeddings + is_used * magnitudes * NOISE_TABLE[indices], activations


Encoder.forward = forward_with_noise  # at import, so that the worker processes run it too

if __name__ == "__main__":
    main()

"""python reliability_training.py NAME [OPTION=VALUE ...]: pretrain a reliability classifier."""

import sys
import time

import numpy as np
import torch
from protocol import WORK_DIRECTORY
from reliability_features import COVARIATES, FEATURE_COUNT, SLOTS
from torch import nn
from torch.nn import functional

DEFAULTS = {
    "width": 32,
    "steps": 3000,
    "seed": 0,
    "memory": 1,  # 0 omits the LSTM
    "events": 1,  # 0 uses only the episodes without added incidents, storms and closures
    "cost": 1.0,  # exponent of the weight of a cell by what a wrong decision costs there
    "jam": 4.0,  # further weight of true readings in a jam or an event
}
BATCH_SIZE, CHUNK_LENGTH, CHUNK_COUNT = 128, 144, 4  # the state passes from chunk to chunk
SEQUENCE_LENGTH = CHUNK_LENGTH * CHUNK_COUNT


class Classifier(nn.Module):
    def __init__(self, options):
        super().__init__()
        self.options, width = options, int(options["width"])
        self.input = nn.Linear(FEATURE_COUNT, width)
        self.memory = nn.LSTM(width, width)
        self.output = nn.Sequential(nn.Linear(2 * width, width), nn.ReLU(), nn.Linear(width, 4))

    def forward(self, features, state=None):
        """[row, detector, feature] -> the logit of a fault, and three gates of the estimate."""
        hidden = self.input(features).relu()
        memory, state = self.memory(hidden, state) if self.options["memory"] else (hidden, None)
        return self.output(torch.cat([hidden, memory], 2)), state


def estimate_residuals(outputs, residual, peer_median, spread):
    """Return the true residual, given that the reading is wrong."""
    return (
        outputs[..., 1] * spread
        + 0.3 * outputs[..., 2] * residual.clip(-1, 1)
        + (0.5 + 0.3 * outputs[..., 3]) * peer_median.clip(-1, 1)
    )


def draw_batch(random, episodes):
    sequences = []
    for index in random.integers(len(episodes), size=BATCH_SIZE):
        episode = episodes[index]
        start = random.integers(episode.shape[1] - SEQUENCE_LENGTH)
        sequences.append(episode[random.integers(len(episode)), start : start + SEQUENCE_LENGTH])
    batch = torch.from_numpy(np.stack(sequences, 1)).float()
    batch[:, torch.rand(BATCH_SIZE) < 0.5, SLOTS] = 0
    has_occupancy = batch[..., COVARIATES.start + 4].any(0)  # without it, level changes are faults
    batch[:, (torch.rand(BATCH_SIZE) < 0.15) & ~has_occupancy, COVARIATES] = 0
    return batch


def compute_loss(model, batch, state):
    options, features = model.options, batch[..., :FEATURE_COUNT]
    extras = batch[..., FEATURE_COUNT:]
    is_wrong, is_event, truth, residual, peer_median, spread, usual = extras.nan_to_num().unbind(2)
    is_known = extras[..., 2:4].isfinite().all(2)
    with torch.autocast("cpu", torch.bfloat16):
        outputs, state = model(features, state)
    outputs, state = outputs.float(), state and [x.detach() for x in state]
    # Trusting a wrong reading costs its error. Masking a true one costs what only it has shown.
    level, true_level, expected = (
        (x + usual).clip(max=1).exp() for x in (residual, truth, 0.5 * peer_median)
    )
    costs = torch.where(is_wrong > 0, level - true_level, level - expected).abs()
    is_slow = torch.where(features[..., 11] > 0, features[..., 6], features[..., 33]) < -1.3
    weights = ((costs + 0.03) / 0.1) ** options["cost"] * is_known
    weights = weights * (1 + (options["jam"] - 1) * (1 - is_wrong) * (is_slow | (is_event > 0)))
    loss = functional.binary_cross_entropy_with_logits(outputs[..., 0], is_wrong, weights)
    errors = (estimate_residuals(outputs, residual, peer_median, spread) - truth).abs() * true_level
    return loss, (errors * is_known * is_wrong).mean(), state


def load_classifier(name):
    options, weights = torch.load(WORK_DIRECTORY / f"{name}.pt")
    model = Classifier(options)
    model.load_state_dict(weights)
    return model


def main(name, *assignments):
    options = DEFAULTS | {x.split("=")[0]: float(x.split("=")[1]) for x in assignments}
    step_count, random = int(options["steps"]), np.random.default_rng(int(options["seed"]))
    torch.manual_seed(options["seed"]), torch.set_flush_denormal(True)
    episodes = [
        np.asarray(np.load(path, mmap_mode="r"))
        for path in sorted((WORK_DIRECTORY / "episodes").iterdir())
        if options["events"] or int(path.stem) % 2
    ]
    model, losses, chunks = Classifier(options), [], []
    optimizer = torch.optim.AdamW(model.parameters(), 8e-3, weight_decay=0.03, fused=True)
    scheduler = torch.optim.lr_scheduler.LambdaLR(
        optimizer, lambda step: min((step + 1) / 50, 1 - step / step_count)
    )
    for step in range(1, step_count + 1):
        optimizer.zero_grad()
        if not chunks:
            chunks, state = list(draw_batch(random, episodes).split(CHUNK_LENGTH)), None
        entropy, error, state = compute_loss(model, chunks.pop(0), state)
        (entropy + 5 * error).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 0.5)
        optimizer.step(), scheduler.step()
        losses.append([entropy.item(), error.item()])
        if step % (step_count // 5) == 0:
            print(name, step, np.mean(losses[-300:], 0), f"{time.process_time():.0f} s")
    torch.save((options, model.state_dict()), WORK_DIRECTORY / f"{name}.pt")


if __name__ == "__main__":
    main(*sys.argv[1:])

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from tests.model.support import NOON, LockstepRegion, add_flows, generate_flows


def train_region(means):
    """Site a has one detector per mean flow. NaN is a dead detector."""
    region = LockstepRegion({"a": len(means), "b": 6}, ModelConfig(neighbor_ramp_updates=16))
    history = History(region.manifest.parameters, region.manifest.sites["a"].detectors)
    add_flows(history, NOON, np.rint(generate_flows(len(means), mean=3) * means / 3))
    region.histories["a"] = history
    region.train_steps(24)
    return region


def compute_returned_gradient(region, batch):
    model, embeddings = region.models["a"], region.encode_batch("b").embeddings
    state = {name: array.copy() for name, array in model.get_state().items()}
    result = model.train_batch(batch, embeddings, np.ones(embeddings.shape[:2], bool), [])
    model.load_state(state)
    return result.gradients


@pytest.mark.parametrize(
    ("means", "sends_embedding", "returns_gradient"),
    [
        ([99] * 6, True, True),
        ([99] * 5, True, False),
        ([99] * 5 + [np.nan] * 4, True, False),
        ([3] * 11, False, False),
        ([3] * 12, True, False),
    ],
)
def test_too_few_or_low_count_detectors_send_zeros(means, sends_embedding, returns_gradient):
    region = train_region(means)
    batch = region.encode_batch("a")
    assert batch.embeddings.any() == sends_embedding
    assert compute_returned_gradient(region, batch).any() == returns_gradient


def test_low_count_groups_all_carry_the_same_mean():
    slots = train_region([3] * 12).encode_batch("a").embeddings[0, :, :4]
    assert slots.any()
    assert_allclose(slots, slots[:, :1].repeat(4, axis=1), atol=1e-6)


def test_returned_gradient_does_not_depend_on_low_count_labels():
    region = train_region([3] * 3 + [99] * 6)
    batch = region.encode_batch("a")
    expected = compute_returned_gradient(region, batch)
    batch.samples.targets[..., :3] *= -1
    assert expected.any()
    assert_array_equal(compute_returned_gradient(region, batch), expected)

import numpy as np
import pytest

from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from tests.model.support import NOON, add_flows, create_manifest, generate_flows


def encode_flows(flows):
    manifest = create_manifest({"a": flows.shape[1], "b": 3})
    history = History(manifest.parameters, manifest.sites["a"].detectors)
    add_flows(history, NOON, flows)
    forecaster = SiteModel(manifest, "a", ModelConfig()).create_forecaster()
    return forecaster.encode_live(history, NOON).embeddings


@pytest.mark.parametrize(("detector_count", "slot_count"), [(1, 0), (2, 0), (3, 1), (5, 1), (6, 2)])
def test_each_slot_needs_three_detectors(detector_count, slot_count):
    embeddings = encode_flows(generate_flows(detector_count))
    assert np.count_nonzero(embeddings) == slot_count * ModelConfig().slot_channels


@pytest.mark.parametrize(
    ("row_count", "value"),
    [(24, np.nan), (24, 0), (24, 42), (1, np.nan)],
    ids=["dead", "zero", "stuck", "late"],
)
def test_group_with_too_few_reporting_detectors_sends_zeros(row_count, value):
    flows = generate_flows(3)
    flows[-row_count:, 0] = value
    assert not encode_flows(flows).any()


def test_group_that_is_late_as_a_whole_still_sends():
    flows = generate_flows(3)
    flows[-2:] = np.nan
    assert encode_flows(flows).any()

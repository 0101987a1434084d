from numpy.testing import assert_equal

from splitcast.compiler import shared_functions
from splitcast.model.config import ModelConfig
from tests.model.support import LockstepRegion
from tests.support.programs import reset_functions


def train_region():
    region = LockstepRegion({"a": 6, "b": 9}, ModelConfig())
    region.train_steps(40)
    return {site_id: model.get_state() for site_id, model in region.models.items()}


def test_a_successor_trains_exactly_alike_with_imported_programs(monkeypatch):
    reset_functions(monkeypatch)
    expected_states = train_region()
    content, program_count = shared_functions.export_programs(), shared_functions.count_programs()

    reset_functions(monkeypatch)
    shared_functions.import_programs(content)
    assert_equal(train_region(), expected_states)
    assert shared_functions.count_programs() == program_count > 0

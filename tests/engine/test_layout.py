from splitcast.model.config import ModelConfig
from tests.support.engine import FIRST, EngineDriver


def test_group_size_is_part_of_the_layout():
    engines = [EngineDriver(model=ModelConfig(group_size=size)).engine for size in (3, 3, 6)]
    first, second, other = (engine.neighbors[FIRST].expected_digests for engine in engines)
    assert first == second != other

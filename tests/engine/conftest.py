import pytest

from tests.support.engine import EngineDriver


@pytest.fixture
def driver():
    return EngineDriver().start_serving()

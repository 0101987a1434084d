import pytest
from msgspec.structs import replace

from splitcast import __version__
from splitcast.engine.report import build_status
from splitcast.model.config import ModelConfig
from splitcast.worker.monitors.neighbor_problems import list_neighbor_problems
from tests.support.engine import FIRST, SECOND, EngineDriver


@pytest.mark.parametrize(
    ("release", "weights", "expected_codes"),
    [
        (__version__, "joint", []),
        ("9.1.0", "joint", ["neighbor_release_mismatch"]),
        (__version__, "local", ["neighbor_weights_mismatch"]),
    ],
)
def test_other_release_or_weights_of_a_neighbor_are_shown_and_reported(
    driver, release, weights, expected_codes
):
    other = EngineDriver(model=ModelConfig(weights=weights))
    hello, frame = other.exchange.create_hello(FIRST, other.now)
    driver.exchange.accept_hello(FIRST, replace(hello, release=release))
    terms = replace(driver.get_terms(FIRST), weights_id=frame.terms.weights_id)
    driver.deliver_frame(FIRST, terms=terms)
    status = build_status(driver.engine, driver.now)
    first, second = status.neighbors[FIRST], status.neighbors[SECOND]
    assert (status.release, first.release, second.release) == (__version__, release, None)
    assert first.weights_id == build_status(other.engine, other.now).weights_id
    problems = [item for item in list_neighbor_problems(status) if item.severity == "warning"]
    assert [item.code for item in problems] == expected_codes

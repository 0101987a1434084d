import numpy as np

from splitcast.protocol.batch_schedule import get_batch_origins
from splitcast.simulation.observed_model import ObservedModel
from tests.support.engine import FIRST, START_WALL, EngineDriver
from tests.support.frames import GRADIENT, TRAINING, create_message


def test_only_rows_with_other_samples_are_masked():
    driver = EngineDriver(model_type=ObservedModel).start_serving()
    parameters, step = driver.engine.parameters, driver.step + 1
    origin = next(
        origin
        for origin in range(START_WALL, 0, -12 * 3600)
        if (get_batch_origins(parameters, step, START_WALL) > origin - 3600).any()
    )
    embedding = create_message(TRAINING, driver.step - 1, origin, incarnation=5)
    driver.deliver_frame(FIRST, embedding, incarnation=5)
    gradient = driver.run_steps()[FIRST].messages[-1]
    assert (gradient.kind, gradient.step, gradient.incarnation) == (GRADIENT, driver.step, 5)

    inputs = driver.engine.model.training_inputs[-1]
    expected = inputs.batch.origins == get_batch_origins(
        driver.engine.parameters, driver.step, origin
    )
    assert 0 < expected.sum() < len(expected)
    assert np.array_equal(inputs.neighbor_mask, [expected, np.zeros_like(expected)])

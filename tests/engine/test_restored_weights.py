"""After every step, the disk holds the arrays with which the engine trains and serves."""

import dataclasses
import random
from contextlib import closing

import pytest
from msgspec.structs import replace

from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.saved_state import get_block_prefix
from splitcast.simulation.traffic import generate_site_readings
from splitcast.storage.steps.checkpoints import CheckpointStore
from tests.support.engine import START_WALL, EngineDriver


def change_site(driver, detector_ids, block_size, use_count):
    sites, links = driver.manifest.sites, driver.manifest.links
    removed = set(sites["s000"].detectors) - set(detector_ids)
    manifest = replace(
        driver.manifest,
        sites=sites | {"s000": replace(sites["s000"], detectors=detector_ids)},
        links=tuple(x for x in links if removed.isdisjoint((x.from_detector, x.to_detector))),
    )
    starts = range(0, len(detector_ids), block_size)
    partition = [detector_ids[start : start + block_size] for start in starts]
    history = SiteHistory(manifest.parameters, detector_ids, partition=partition)
    history.add_readings(generate_site_readings(manifest, "s000", START_WALL - 86400, START_WALL))
    model = ModelConfig(uses_per_batch=use_count, average_interval=2)
    options = dataclasses.replace(driver.engine.options, model=model)
    driver.engine.reconfigure(manifest, history, options, driver.now)


def read_arrays_in_use(site_model):
    """The weights are those that the forward passes read, not the copies for the checkpoint."""
    model = site_model._models["flow"]
    arrays = site_model.get_state() | {"weights": model._optimizer.weights}
    for block in model.blocks:
        arrays[get_block_prefix(block.block.block_id) + "weights"] = block._optimizer.weights
    return {name: array.tobytes() for name, array in arrays.items()}


@pytest.mark.parametrize("block_size", [6, 2])
def test_each_step_saves_the_arrays_in_use_across_changes_of_the_site(tmp_path, block_size):
    driver, generator = EngineDriver().start_serving(), random.Random(0)
    engine, detector_ids = driver.engine, driver.manifest.sites["s000"].detectors
    with closing(CheckpointStore(tmp_path, max_logged_steps=25)) as store:
        for use_count in (8, 1, 1, 2, 1, 8):
            kept_ids = detector_ids[: generator.randint(4, 6)]
            change_site(driver, kept_ids, block_size, use_count)
            for _ in range(20):
                while not (pending := driver.begin_step()):
                    pass
                store.save([pending])
                engine.confirm_steps(driver.now)
                driver.take_frames()
                engine.publish_step()
                saved = {x: y.data for x, y in store.load().checkpoint.model_state.items()}
                in_use = read_arrays_in_use(engine.model)
                assert [x for x in saved | in_use if saved.get(x) != in_use.get(x)] == []
    assert 0 < engine.checkpoint.idle_count < 100


def test_replaced_weights_are_not_served_before_a_step_has_saved_them():
    driver = EngineDriver().start_serving()
    engine, saved_forecaster = driver.engine, driver.engine.serving_publisher.snapshot.forecaster
    options = dataclasses.replace(engine.options, model=ModelConfig(weights="local"))
    engine.reconfigure(driver.manifest, driver.history, options, driver.now)
    driver.replace_model()
    assert engine.serving_publisher.snapshot.forecaster is saved_forecaster
    driver.run_steps()
    saved_forecaster = engine.serving_publisher.snapshot.forecaster
    driver.replace_model()
    assert engine.serving_publisher.snapshot.forecaster is not saved_forecaster

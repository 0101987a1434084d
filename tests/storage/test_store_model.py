import os
import shutil
import time

import pytest

from tests.storage.store_model import MINUTES, Scenario
from tests.support.readings import create_sites

SEED_COUNT = int(os.environ.get("STORE_MODEL_SEEDS", "12"))
REGRESSION_SEEDS = (
    29,
    56,
    63,
    78,
    195,
    330,
    437,
    568,
    670,
    844,
    1192,
    1270,
    1501,
    2091,
    2567,
    3208,
    5570,
    5971,
    10449,
    21627,
    30341,
)


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    return create_sites(tmp_path_factory.mktemp("model"))


@pytest.mark.parametrize("minutes", [MINUTES, MINUTES[:1]], ids=["sparse", "dense"])
@pytest.mark.parametrize("seed", sorted({*range(SEED_COUNT), *REGRESSION_SEEDS}))
def test_store_equals_its_model_after_every_step(sites, tmp_path, monkeypatch, seed, minutes):
    scenario = Scenario(shutil.copytree(sites / "north", tmp_path / "north"), seed, minutes)
    monkeypatch.setattr(time, "time", scenario.get_time)
    for _ in range(60):
        scenario.run_step()

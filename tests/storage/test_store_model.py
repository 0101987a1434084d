import os
import shutil
import time

import pytest

from tests.storage.store_model import Scenario
from tests.support.readings import create_sites


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    return create_sites(tmp_path_factory.mktemp("model"))


@pytest.mark.parametrize("seed", range(int(os.environ.get("STORE_MODEL_SEEDS", "12"))))
def test_store_equals_its_model_after_every_step(sites, tmp_path, monkeypatch, seed):
    scenario = Scenario(shutil.copytree(sites / "north", tmp_path / "north"), seed)
    monkeypatch.setattr(time, "time", scenario.get_time)
    for _ in range(60):
        scenario.run_step()

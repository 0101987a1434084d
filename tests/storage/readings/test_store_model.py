import os
import time
from contextlib import closing

import pytest

from splitcast.storage.readings.store import ReadingStore
from tests.storage.readings.store_model import MINUTES, Scenario

SEED_COUNT = int(os.environ.get("STORE_MODEL_SEEDS", "30"))


@pytest.mark.parametrize("minutes", [MINUTES, MINUTES[:1]], ids=["sparse", "dense"])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_store_equals_its_model_after_every_step(tmp_path, monkeypatch, seed, minutes):
    with closing(ReadingStore(tmp_path, 60)) as store:
        scenario = Scenario(store, seed, minutes)
        monkeypatch.setattr(time, "time", scenario.get_time)
        for _ in range(60):
            scenario.run_step()

import os
import time
from contextlib import closing

import pytest

from splitcast.storage.readings import appendices, packing
from splitcast.storage.readings.records import APPENDIX_PREFIX
from splitcast.storage.readings.store import ReadingStore
from tests.storage.readings.store_model import MINUTES, Scenario

SEED_COUNT = int(os.environ.get("STORE_MODEL_SEEDS", "30"))


@pytest.fixture(autouse=True)
def pack_small_layers(monkeypatch, seed):
    if seed % 4 < 2:
        monkeypatch.setattr(packing, "MIN_PACKED_BYTES", 0)


@pytest.mark.parametrize("minutes", [MINUTES, MINUTES[:1]], ids=["sparse", "dense"])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_store_equals_its_model_after_every_step(tmp_path, monkeypatch, seed, minutes):
    with closing(ReadingStore(tmp_path, 60)) as store:
        scenario = Scenario(store, seed, minutes)
        monkeypatch.setattr(time, "time", scenario.get_time)
        for _ in range(60):
            scenario.run_step()


@pytest.mark.parametrize("minutes", [MINUTES, MINUTES[:1]], ids=["sparse", "dense"])
@pytest.mark.parametrize("seed", range(SEED_COUNT // 5))
def test_store_with_appendices_equals_its_model(tmp_path, monkeypatch, seed, minutes):
    """Parts are rare or absent, since a chunk with any is rewritten."""
    part_offsets = [[0, 30]] * (seed % 2)
    monkeypatch.setattr(appendices, "MIN_CHUNK_BYTES", 0)
    monkeypatch.setattr(appendices, "MAX_APPENDED_CHUNK_COUNT", 2)
    with closing(ReadingStore(tmp_path, 60)) as store:
        scenario, appendix_count = Scenario(store, seed, minutes, [[None]] * 40 + part_offsets), 0
        monkeypatch.setattr(time, "time", scenario.get_time)
        for _ in range(60):
            scenario.run_step()
            with store.open_records() as records:
                appendix_count += records.count_keys(APPENDIX_PREFIX)
    assert appendix_count or part_offsets

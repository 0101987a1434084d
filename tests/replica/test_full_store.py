"""Three replicas in one process, whose reading stores have a small maximum size."""

import asyncio
import itertools
from contextlib import ExitStack
from pathlib import Path

import pytest
from msgspec.structs import replace

from splitcast.cluster.inventory import build_inventory
from splitcast.errors import StorageError
from splitcast.storage.readings import store
from splitcast.storage.readings.changes import ChangePlanner, plan_post, run_operations
from tests.replica.test_replica import start_replica, start_thread
from tests.support.cluster import create_two_site_region, wait_until
from tests.support.readings import START, create_block

DETECTOR_IDS = [f"d{index}" for index in range(500)]


@pytest.fixture
def replicas(tmp_path, monkeypatch):
    region = create_two_site_region(tmp_path, "--site-replicas", "a", 3)
    monkeypatch.setattr(store, "MAX_MAP_SIZE", 8 << 20)
    loop = asyncio.new_event_loop()
    start_thread("loop", loop.run_forever)
    with ExitStack() as stack:
        directories = [Path(each.directory) for each in build_inventory(region)[0].replicas]
        yield [
            asyncio.run_coroutine_threadsafe(start_replica(directory, stack), loop).result()
            for directory in directories
        ]
        loop.call_soon_threadsafe(loop.stop)


def test_full_store_takes_posts_again_after_retention(replicas):
    trainer = wait_until(lambda: next((x for x in replicas if x.role.get_lease()[0]), None))

    def post_chunk(index):
        block = create_block(range(32 * index, 32 * index + 32), DETECTOR_IDS, flow=1)
        post = replace(plan_post(block), imported=False)
        return trainer.writer.apply_operation(post)

    with pytest.raises(StorageError, match="is full"):
        for chunk_count in itertools.count():
            post_chunk(chunk_count)
    assert chunk_count > 50
    end = START + 32 * 60 * chunk_count // 2
    retention = ChangePlanner(trainer.readings, len(DETECTOR_IDS)).plan_retention(end, end)
    run_operations(trainer.writer.apply_operation, retention)
    for index in range(chunk_count, chunk_count + 20):
        assert post_chunk(index).added == 32 * len(DETECTOR_IDS)
    wait_until(lambda: len({each.readings.get_version() for each in replicas}) == 1)

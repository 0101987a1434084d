from contextlib import ExitStack, closing
from itertools import islice

import numpy as np
import pytest

from splitcast.replica.record_transfer import apply_patches, build_patches, list_ranges
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.store import ReadingStore
from tests.support.readings import START, create_block

DETECTOR_IDS = [f"d{number}" for number in range(500)]


@pytest.fixture
def stores(tmp_path):
    with ExitStack() as stack:
        stores = [stack.enter_context(closing(ReadingStore(tmp_path / x, 60))) for x in "ab"]
        values = np.random.default_rng(1).random((3200, len(DETECTOR_IDS)))
        stores[0].write_block(create_block(range(3200), DETECTOR_IDS, flow=values), imported=False)
        yield stores


def transfer_records(sender, receiver, max_patch_count=None):
    """Return the bytes of the values that were sent."""
    with receiver.environment.begin_read() as transaction:
        ranges = list_ranges(transaction)
    with sender.environment.begin_read() as transaction:
        patches = list(islice(build_patches(transaction, ranges), max_patch_count))
    assert apply_patches(receiver.environment, iter(patches)) == (max_patch_count is None)
    return sum(len(value) for patch in patches for _, value in patch.records)


def read_records(store):
    with store.environment.begin_read() as transaction:
        return list(transaction.cursor())


def test_interrupted_transfer_continues(stores):
    byte_counts = transfer_records(*stores, max_patch_count=5), transfer_records(*stores)
    assert read_records(stores[1]) == read_records(stores[0])
    assert byte_counts[0] > byte_counts[1] and sum(byte_counts) < 7_000_000


def test_outdated_copy_gets_only_the_differences(stores):
    sender, receiver = stores
    transfer_records(*stores)
    assert transfer_records(*stores) == 0
    sender.write_block(create_block([1600, 3200], ["d7"], flow=1), imported=False)
    retention = ChangePlanner(sender, 1).plan_retention(START + 6000, START)
    run_operations(sender.apply_operation, retention)
    assert transfer_records(*stores) < 1_500_000
    assert read_records(receiver) == read_records(sender)
    receiver.verify_content()


def test_corrupt_record_of_a_seed_is_omitted(stores):
    sender, receiver = stores
    key, value = read_records(sender)[10]
    with sender.environment.begin_write() as transaction:
        transaction.put(key, value[:-1] + bytes([value[-1] ^ 1]))
    transfer_records(*stores)
    assert dict(read_records(sender)).keys() - dict(read_records(receiver)).keys() == {key}

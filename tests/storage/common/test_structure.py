import random
from contextlib import closing

import lmdb
import pytest

from splitcast.errors import CorruptStoreError
from splitcast.storage.common.environment import Environment
from tests.support.corruption import FAULT_KINDS, META_SIZE, PAGE_SIZE

MAP_SIZE = 1 << 28


@pytest.mark.parametrize("kind", FAULT_KINDS)
def test_damage_is_reported_and_kept_or_harmless(sample, kind):
    outcomes = {sample.run_trial(kind, seed) for seed in range(25)}
    assert {"reported"} <= outcomes <= {"reported", "harmless"}


def test_every_flipped_bit_of_a_commit_id_is_reported(sample):
    for page_index in range(2):
        for bit_index in range(64):
            data = bytearray(sample.versions[-1])
            data[page_index * PAGE_SIZE + META_SIZE - 8 + bit_index // 8] ^= 1 << bit_index % 8
            sample.replace_data(data)
            with pytest.raises(CorruptStoreError, match="commit"):
                sample.open_store()


def test_stores_that_lmdb_wrote_are_accepted(tmp_path):
    generator, keys, readers = random.Random(1), [], []
    with closing(Environment(tmp_path, MAP_SIZE)) as environment:
        for commit_index in range(120):
            with environment.begin_write() as transaction:
                for _ in range(generator.choice((1, 5, 400))):
                    keys.append(generator.randbytes(generator.choice((8, 9, 200))))
                    transaction.put(keys[-1], bytes(generator.choice((0, 1, 300, 2100, 9000))))
                for _ in range(generator.choice((0, 0, 0, 1, len(keys) - 1))):
                    transaction.delete(keys.pop(generator.randrange(len(keys))))
            if commit_index % 40 == 0:  # a long snapshot grows the free list
                readers[:] = [lmdb.Transaction(environment._handle)]
            environment.verify_structure()
        assert environment.get_commit_id() == 120


@pytest.mark.parametrize("value_limit", [None, 1])
def test_values_that_shrink_within_a_transaction_are_accepted(tmp_path, value_limit):
    generator = random.Random(2)
    with closing(Environment(tmp_path / "store", MAP_SIZE)) as environment:
        for _ in range(60):
            with environment.begin_write() as transaction:
                for _ in range(40):
                    size = generator.choice((0, 300, 2100, 9000, 30_000))
                    transaction.put(b"%d" % generator.randrange(20), bytes(size))
            environment.verify_structure(value_limit)
        environment.copy_snapshot(tmp_path / "copy")
    Environment(tmp_path / "copy", MAP_SIZE).close()

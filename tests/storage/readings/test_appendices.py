"""A store that appends posts to its chunks behaves like one that rewrites them."""

import random
from contextlib import closing

import pytest
from msgspec.structs import replace

from splitcast.errors import CorruptStoreError
from splitcast.storage.backup.salvage import salvage_store
from splitcast.storage.readings import appendices
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.records import APPENDIX_PREFIX, EXPIRY_PREFIX
from splitcast.storage.readings.store import ReadingStore
from tests.support.readings import START, create_block, get_cells

DETECTOR_IDS = "abcdef"


def count_appendices(store):
    with store.open_records() as records:
        return records.count_keys(APPENDIX_PREFIX)


def run_random_operations(store, seed):
    """Return what a client sees after each operation, and the most appendices at any time."""
    choice, planner, observations, max_count = random.Random(seed), ChangePlanner(store, 1), [], 0
    for number in range(160):
        minute = number // 2 - choice.choice([0, 0, 0, 1, 5, 40])
        keys = tuple(choice.sample(DETECTOR_IDS, choice.randint(1, 2)))
        value = choice.choice([7, 7, number])  # often a repetition
        values = dict.fromkeys(choice.sample(["flow", "speed"], choice.randint(1, 2)), value)
        block = create_block(range(minute, minute + choice.choice([1, 1, 2])), keys, **values)
        match choice.choice(["post"] * 20 + ["import", "delete", "undo"]):
            case "import":
                operations = planner.plan_import([block], "")
            case "delete":
                operations = planner.plan_deletion(START + 60 * minute, None, keys)
            case "undo" if changes := store.list_changes():
                change = choice.choice(changes)
                operations = planner.plan_reversal(change, not change.is_undone)
            case _:
                operations = [StoreReadings(time=0, block=block, request_id=f"key{number % 150}")]
                operations = [replace(operations[0], imported=choice.random() < 0.05)]
        operations = [replace(item, time=START + number) for item in operations]
        result = run_operations(store.apply_operation, operations)
        counts = result.added, result.overwritten, result.deleted, result.existing
        blocks = list(store.read_blocks())
        cells = [get_cells(*blocks, quantity=key) for key in ("flow", "speed")]
        with store.open_records() as records:
            expiring_indexes = records.list_indexes(EXPIRY_PREFIX, None, None)
        observations.append((counts, cells, store.get_latest_timestamp(), expiring_indexes))
        max_count = max(max_count, count_appendices(store))
    store.verify_content()
    return observations, max_count


@pytest.mark.parametrize("seed", range(5))
def test_appendices_change_no_reply_reading_or_undo(tmp_path, monkeypatch, seed):
    results = []
    monkeypatch.setattr(appendices, "MAX_APPENDED_CHUNK_COUNT", 2)
    for min_bytes in (0, 1 << 30):
        monkeypatch.setattr(appendices, "MIN_CHUNK_BYTES", min_bytes)
        with closing(ReadingStore(tmp_path / str(min_bytes), 60)) as store:
            results.append(run_random_operations(store, seed))
    assert results[0][0] == results[1][0]
    assert results[0][1] > 2 and results[1][1] == 0


@pytest.fixture
def store(tmp_path, monkeypatch):
    """It has one chunk with five appendices. The flow of each detector is 100 plus its index."""
    monkeypatch.setattr(appendices, "MIN_CHUNK_BYTES", 0)
    with closing(ReadingStore(tmp_path / "state", 60)) as store:
        for index, key in enumerate(DETECTOR_IDS):
            store.write_block(create_block([0], key, flow=100 + index), imported=False)
        yield store


def test_least_recently_posted_chunk_is_merged(store, monkeypatch):
    monkeypatch.setattr(appendices, "MAX_APPENDED_CHUNK_COUNT", 2)
    span, counts = (START, START + 1920), []
    digests = store.read_chunk_digests(*span)
    for minute in (-64, -63, 64, 65):
        store.write_block(create_block([minute], flow=1), imported=False)
        counts.append(count_appendices(store))
    assert counts == [5, 6, 6, 2] and len(get_cells(*store.read_blocks())) == 10
    assert store.read_chunk_digests(*span) == digests != {}


def test_post_after_a_deletion_is_appended(store):
    run_operations(store.apply_operation, ChangePlanner(store, 1).plan_deletion(None, None, ("a",)))
    store.write_block(create_block([0], "a", flow=7), imported=False)
    assert count_appendices(store) == 1 and get_cells(*store.read_blocks())[0, "a"] == 7


def test_appended_history_keeps_its_chunk_from_expiring(store):
    store.write_block(create_block([1], "a", flow=7), imported=True)
    assert count_appendices(store) == 6 and store.verify_content() == 2
    operations = ChangePlanner(store, 1).plan_retention(START + 86_400, START + 86_400)
    run_operations(store.apply_operation, operations)
    assert get_cells(*store.read_blocks())[1, "a"] == 7


@pytest.mark.parametrize("position", range(5))
def test_missing_appendix_is_detected(store, position):
    with store.environment.begin_write() as transaction:
        transaction.delete([key for key, _ in transaction.cursor()][position])
    with pytest.raises(CorruptStoreError):
        list(store.read_blocks())


@pytest.mark.parametrize("damaged_key", ["", *DETECTOR_IDS])
def test_salvage_keeps_the_intact_posts_and_reports_the_other(store, tmp_path, damaged_key):
    expected, directory = get_cells(*store.read_blocks()), store.environment.directory
    if damaged_key:
        value = create_block([0], flow=expected.pop((0, damaged_key))).values["flow"].tobytes()
        data = (directory / "data.mdb").read_bytes()
        (directory / "data.mdb").write_bytes(data.replace(b"\4" + value, b"\4" + bytes(4)))
    with (
        closing(ReadingStore(tmp_path / "target", 60)) as target,
        closing(ReadingStore(tmp_path / "backup", 60)) as backup,
    ):
        losses = salvage_store(directory, target, backup, {})
        target.verify_content()
        assert get_cells(*target.read_blocks()) == expected
    assert len(losses.reading_spans) == bool(damaged_key)


def test_repetition_and_correction_are_appended_and_can_be_undone(store):
    for flow in (101, 5, 6):
        store.write_block(create_block([0], "b", flow=flow), imported=False)
    assert count_appendices(store) == 8 and store.verify_content() == 1
    for change, expected in zip(reversed(store.list_changes()), (5, 101), strict=True):
        run_operations(store.apply_operation, ChangePlanner(store, 1).plan_reversal(change, True))
        assert get_cells(*store.read_blocks())[0, "b"] == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="QO2: each chunk is rewritten")
def test_repeated_rows_of_dead_detectors_rewrite_no_chunk(tmp_path, monkeypatch):
    monkeypatch.setattr(appendices, "MIN_CHUNK_BYTES", 0)
    with closing(ReadingStore(tmp_path, 60)) as store:
        store.write_block(create_block(range(320), DETECTOR_IDS, flow=1), imported=False)
        store.write_block(create_block(range(0, 320, 32), "a", flow=1), imported=False)
        assert count_appendices(store) == 10

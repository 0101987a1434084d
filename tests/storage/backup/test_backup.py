import errno
import itertools
import os
import shutil
import subprocess
import sys
import time
import zipfile
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.admin.site_directory import start_certificate_rotation
from splitcast.engine.checkpoint import Provenance
from splitcast.engine.model_settings import parse_model_settings
from splitcast.errors import CorruptStoreError, InputError, StorageError
from splitcast.model.parameters import load_pretrained_weights
from splitcast.schema.readings import ReadingParts
from splitcast.settings.api_access import NamedToken
from splitcast.settings.site_configuration import (
    load_site_configuration,
    read_settings,
    write_settings,
)
from splitcast.storage.backup.backup_file import create_backup, open_backup, restore_backup
from splitcast.storage.backup.restoration import Restoration
from splitcast.storage.backup.salvage import LossError
from splitcast.storage.common.commit_marker import open_version_marker
from splitcast.storage.common.lock import lock_site_directory
from splitcast.storage.readings import appendices, packing
from splitcast.storage.readings.changes import ChangePlanner, plan_post, run_operations
from splitcast.storage.readings.loss_report import (
    LOSS_FILE,
    REPORT_FILES,
    Loss,
    read_loss,
    save_loss,
)
from splitcast.storage.readings.posts import plan_pull
from splitcast.storage.readings.pulled import Pull
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.system.files import replace_file
from splitcast.worker.monitors.loss_monitor import LossMonitor
from tests.support.readings import START, create_block, create_flows, create_sites, get_cells
from tests.support.restore import invoke_site_command, restore_and_compare


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    return create_sites(tmp_path_factory.mktemp("backup"))


@pytest.fixture
def site(sites, tmp_path):
    directory = shutil.copytree(sites / "north", tmp_path / "north")
    write_flow(directory, [0, 1], 5)
    return directory


@pytest.fixture
def backup_path(site, tmp_path):
    return create_backup(site, tmp_path)[0]


def write_flow(site, minutes, flow):
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(create_block(minutes, flow=flow), imported=False)


def read_flows(state_directory):
    with closing(ReadingStore(state_directory, 60)) as store:
        return {minute: flow for (minute, _), flow in get_cells(*store.read_blocks()).items()}


def read_files(directory, pattern):
    paths = [path for path in directory.glob(pattern) if path.is_file()]
    return {path.relative_to(directory): (path.read_bytes(), path.stat().st_mode) for path in paths}


def corrupt_flow(site, flow):
    path = site / "state/readings/data.mdb"
    path.write_bytes(path.read_bytes().replace(np.float32(flow).tobytes(), bytes(4)))


def test_restore_after_losing_the_whole_directory(site, backup_path):
    expected_files = read_files(site, "*")
    shutil.rmtree(site)
    result = restore_backup(backup_path, site, restore_access=True)
    assert (result.previous_state, result.index.interval_count) == (None, 2)
    (site / ".generation.toml").unlink()
    assert read_files(site, "*") == expected_files
    assert read_flows(site / "state") == {0: 5, 1: 5}
    with closing(CheckpointStore(site / "state")) as checkpoints:
        assert checkpoints.load().provenance is Provenance.RESTORED
    assert backup_path.stat().st_mode & 0o777 == 0o600


def test_restore_into_a_new_directory_reopens_no_access(site, tmp_path):
    token = NamedToken(sha256="0" * 64, requests_per_s=1)
    saved = replace(read_settings(site), named_tokens={"partner": token})
    write_settings(site, saved)
    restore_backup(create_backup(site, tmp_path)[0], tmp_path / "new")
    restored = load_site_configuration(tmp_path / "new")
    assert (restored.peers, restored.settings.named_tokens) == ({}, {})
    for name in ("read_tokens", "write_tokens", "operator_tokens"):
        assert len({*getattr(saved, name), *getattr(restored.settings, name)}) == 2


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_restore_keeps_an_imported_correction(site, backup_path, is_corrupt):
    with closing(ReadingStore(site / "state", 60)) as store:
        operations = ChangePlanner(store, 1).plan_import([create_block([1], flow=7)], "")
        run_operations(store.apply_operation, operations)
    if is_corrupt:
        write_flow(site, [100], 123.456)
        corrupt_flow(site, 123.456)
    restore_backup(backup_path, site, accept_loss=is_corrupt)
    assert read_flows(site / "state") == {0: 5, 1: 7}


def test_restore_fills_the_gaps_of_a_store_that_was_created_anew(site, backup_path):
    shutil.rmtree(site / "state")
    (site / "state").mkdir()
    for minute in (1, 2, 3):
        write_flow(site, [minute], 7)
    restore_backup(backup_path, site)
    assert read_flows(site / "state") == {0: 5, 1: 7, 2: 7, 3: 7}


def test_restore_keeps_newer_readings_and_configuration(site, backup_path):
    write_flow(site, [1, 100], 7)
    write_settings(site, replace(read_settings(site), blocked_neighbors=("south",)))
    assert restore_and_compare(backup_path, site) == {1: (7, 5)}
    assert read_flows(site / "state") == {0: 5, 1: 7, 100: 7}
    assert read_settings(site).blocked_neighbors == ("south",)


def test_correction_in_the_backup_of_an_older_store_is_reported(site, tmp_path):
    old_site = shutil.copytree(site, tmp_path / "old")
    write_flow(site, [1, 2], 7)
    backup_path = create_backup(site, tmp_path)[0]
    assert restore_and_compare(backup_path, old_site) == {1: (5, 7)}
    assert read_flows(old_site / "state") == {0: 5, 1: 5, 2: 7}


def test_restore_salvages_the_intact_chunks_of_a_corrupt_store(site, backup_path):
    write_flow(site, [1], 123.456)
    write_flow(site, [100], 7)
    corrupt_flow(site, 123.456)
    ((start, end),) = restore_backup(
        backup_path, site, accept_loss=True
    ).readings.losses.reading_spans
    assert start <= START + 60 < end == start + 1920
    assert read_flows(site / "state") == {0: 5, 1: 5, 100: 7}


def test_restore_keeps_a_correction_in_an_intact_chunk_of_a_corrupt_store(site, backup_path):
    write_flow(site, [1], 7)
    write_flow(site, [100], 123.456)
    corrupt_flow(site, 123.456)
    restore_backup(backup_path, site, accept_loss=True)
    assert read_flows(site / "state") == {0: 5, 1: 7}


def test_restore_keeps_an_unreadable_store(site, backup_path):
    (site / "state/readings/data.mdb").write_bytes(b"damaged")
    result = restore_backup(backup_path, site, accept_loss=True)
    assert "corrupt" in result.readings.corruption and not result.readings.losses.is_complete
    assert (result.previous_state / "readings/data.mdb").read_bytes() == b"damaged"
    assert read_flows(site / "state") == {0: 5, 1: 5}


def test_truncated_backup_changes_nothing(site, backup_path):
    backup_path.write_bytes(backup_path.read_bytes()[:-100])
    expected_files = read_files(site, "**/*")
    with pytest.raises(InputError, match="corrupt"):
        restore_backup(backup_path, site)
    assert read_files(site, "**/*") == expected_files


def test_changed_member_fails_verification(backup_path, tmp_path):
    changed_path = tmp_path / "changed.zip"
    with zipfile.ZipFile(backup_path) as original, zipfile.ZipFile(changed_path, "w") as changed:
        for name in original.namelist():
            changed.writestr(name, original.read(name) + (b"\n" if name == "site.toml" else b""))
    with pytest.raises(InputError, match=r"checksum mismatch of site\.toml"):
        open_backup(changed_path).__enter__()


def test_restore_refuses_a_running_site_and_another_site(sites, site, backup_path):
    with (
        lock_site_directory(site),
        pytest.raises(StorageError, match=r"running site.*--readings-only"),
    ):
        restore_backup(backup_path, site)
    with pytest.raises(InputError, match="describes site 'south'"):
        restore_backup(backup_path, sites / "south")


def test_backup_refuses_an_existing_file_and_a_corrupt_store(site, backup_path, tmp_path):
    with pytest.raises(InputError, match="never overwrites"):
        create_backup(site, backup_path)
    write_flow(site, [1], 123.456)
    corrupt_flow(site, 123.456)
    with pytest.raises(CorruptStoreError, match="north/state/readings"):
        create_backup(site, tmp_path / "second.zip")
    assert not (tmp_path / "second.zip").exists()


def test_restore_stops_at_a_read_error_and_keeps_the_store(site, backup_path, monkeypatch):
    write_flow(site, [100], 7)
    status, pread = (site / "state/readings/data.mdb").stat(), os.pread

    def fail_read(descriptor, *arguments):
        if os.path.samestat(os.fstat(descriptor), status):
            raise OSError(errno.EIO, "injected")
        return pread(descriptor, *arguments)

    with monkeypatch.context() as patch, pytest.raises(StorageError, match="injected"):
        patch.setattr(os, "pread", fail_read)
        restore_backup(backup_path, site)
    assert read_flows(site / "state") == {0: 5, 1: 5, 100: 7}


def test_key_of_a_finished_rotation_is_neither_restored_nor_reused(site, tmp_path):
    certificate = start_certificate_rotation(site)
    assert start_certificate_rotation(site) == certificate
    backup_path = create_backup(site, tmp_path)[0]
    (site / "identity-next.pem").replace(site / "identity.pem")
    assert restore_backup(backup_path, site).restored_files == []
    assert "identity-next.pem" in restore_backup(backup_path, tmp_path / "new").restored_files
    shutil.copy(site / "identity.pem", site / "identity-next.pem")
    assert start_certificate_rotation(site) != certificate


def run_plan(site, create_plan):
    with closing(ReadingStore(site / "state", 60)) as store:
        return run_operations(store.apply_operation, create_plan(ChangePlanner(store, 1)))


def test_restore_brings_expired_readings_back_only_for_a_longer_retention(site, backup_path):
    run_plan(site, lambda planner: planner.plan_retention(START + 86_400, START))
    restore_backup(backup_path, site)
    assert read_flows(site / "state") == {}
    write_settings(site, replace(read_settings(site), retention_days=36_500))
    restore_backup(backup_path, site)
    assert read_flows(site / "state") == {0: 5, 1: 5}


def test_restore_can_be_repeated_after_an_interruption_at_any_sync(site, backup_path, monkeypatch):
    write_flow(site, [100], 7), write_flow(site, [200], 123.456)
    corrupt_flow(site, 123.456)
    image = shutil.copytree(site / "state", site.parent / "image")
    for limit in itertools.count():
        counter = itertools.count()

        def interrupt_sync(_, counter=counter, limit=limit):
            if next(counter) == limit:
                raise KeyboardInterrupt

        with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
            patch.setattr(os, "fsync", interrupt_sync)
            restore_backup(backup_path, site, accept_loss=True)
            break
        restore_backup(backup_path, site, accept_loss=True)
        assert read_flows(site / "state") == {0: 5, 1: 5, 100: 7}
        shutil.rmtree(site / "state")
        shutil.copytree(image, site / "state")
    assert limit > 5


WRITE_UNTIL_FAILURE = """
import itertools, pathlib, sys
from splitcast.storage.readings.store import ReadingStore
from tests.support.readings import create_block
store = ReadingStore(pathlib.Path(sys.argv[1]), 60)
for minute in itertools.count(1000):
    store.write_block(create_block([minute], flow=1), imported=True)
    print(minute, flush=True)
"""


def test_concurrent_writer_keeps_its_writes_or_fails(site, backup_path):
    write_flow(site, [200], 123.456)
    corrupt_flow(site, 123.456)
    command = [sys.executable, "-c", WRITE_UNTIL_FAILURE, site / "state"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            process.stdout.peek(1)
            restore_backup(backup_path, site, accept_loss=True)
            assert process.wait(60) == 1 and b"replaced while in use" in process.stderr.read()
        finally:
            process.kill()
        assert set(map(int, process.stdout)) <= read_flows(site / "state").keys()


def test_restore_repairs_a_store_behind_a_symbolic_link(site, backup_path, tmp_path):
    write_flow(site, [100], 7), write_flow(site, [200], 123.456)
    corrupt_flow(site, 123.456)
    (site / "state/readings").symlink_to((site / "state/readings").rename(tmp_path / "readings"))
    restore_backup(backup_path, site, accept_loss=True)
    assert read_flows(tmp_path) == read_flows(site / "state") == {0: 5, 1: 5, 100: 7}


def test_screening_file_is_restored_only_if_it_is_missing(site, tmp_path):
    (site / "state/screening.msgpack").write_bytes(b"saved")
    backup_path = create_backup(site, tmp_path)[0]
    (site / "state/screening.msgpack").write_bytes(b"newer")
    for directory, expected in ((site, b"newer"), (tmp_path / "new", b"saved")):
        restore_backup(backup_path, directory)
        assert (directory / "state/screening.msgpack").read_bytes() == expected


@pytest.mark.parametrize("is_backup_ahead", [False, True])
@pytest.mark.parametrize("copy_name", [None, "before the jump", "after the jump"])
def test_later_post_stays_although_the_clock_of_the_backup_was_ahead(
    site, tmp_path, monkeypatch, copy_name, is_backup_ahead
):
    shutil.copytree(site / "state/readings", tmp_path / "before the jump")
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: time.time_ns() / 1e9 + 86_400)
        write_flow(site, [1], 99)
        shutil.copytree(site / "state/readings", tmp_path / "after the jump")
        for minutes in ([1, 3], [2]):
            write_flow(site, minutes, 5)
        if not is_backup_ahead:
            patch.undo()
        backup_path = create_backup(site, tmp_path)[0]
    shutil.rmtree(site / "state/readings")
    if copy_name:
        shutil.copytree(tmp_path / copy_name, site / "state/readings")
    write_flow(site, [2], 7)
    for flow in (8, 9):
        differences = restore_and_compare(backup_path, site)
        write_flow(site, [3], flow)
        stale_flow = 99 if copy_name == "after the jump" else 5
        assert read_flows(site / "state") == {0: 5, 1: stale_flow, 2: 7, 3: flow}
        assert (differences[2], differences.get(1, (5, 5))) == ((7, 5), (stale_flow, 5))


def test_later_post_stays_once_the_wrong_date_of_the_backup_has_passed(site, tmp_path, monkeypatch):
    old_site = shutil.copytree(site, tmp_path / "old")
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: time.time_ns() / 1e9 + 86_400)
        write_flow(site, [2], 5)
        backup_path = create_backup(site, tmp_path)[0]
    write_flow(old_site, [2], 7)
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + 2 * 86_400)
    assert restore_and_compare(backup_path, old_site) == {2: (7, 5)}
    assert read_flows(old_site / "state")[2] == 7


@pytest.fixture
def weights_path(site, tmp_path):
    path = tmp_path / "own.npz"
    path.write_bytes(b"own weights")
    write_settings(site, replace(read_settings(site), model={"weights": str(path)}))
    return path


@pytest.mark.parametrize("is_new_directory", [False, True])
@pytest.mark.parametrize("content", [None, b"own weights", b"other weights"])
def test_restore_provides_the_own_weights_file(site, weights_path, is_new_directory, content):
    backup_path = create_backup(site, weights_path.parent)[0]
    weights_path.write_bytes(content) if content else weights_path.unlink()
    directory = site.with_name("new") if is_new_directory else site
    restore_backup(backup_path, directory)
    source = directory / read_settings(directory).model["weights"]
    expected = content if content and not is_new_directory else b"own weights"
    assert (source.read_bytes(), source == weights_path) == (expected, content == expected)


def test_restored_weights_move_with_the_site_directory(site, weights_path, tmp_path):
    np.savez(weights_path, **load_pretrained_weights("joint"))
    backup_path = create_backup(site, tmp_path)[0]
    weights_path.unlink()
    restore_backup(backup_path, tmp_path / "new")
    moved = (tmp_path / "new").rename(tmp_path / "moved")
    assert Path(parse_model_settings(read_settings(moved).model, moved).weights).parent == moved
    assert create_backup(moved, tmp_path / "moved.zip")[1].weights_member


def test_a_lost_weights_file_is_reported_and_prevents_no_backup(site, weights_path, caplog):
    weights_path.unlink()
    assert create_backup(site, weights_path.parent)[1].interval_count == 2
    assert "lacks the file" in caplog.text and str(weights_path) in caplog.text


@pytest.mark.parametrize("aliases", [{}, {"a": "north/a"}])
def test_corrupt_undo_history_changes_no_reading(site, tmp_path, monkeypatch, aliases):
    run_plan(site, lambda planner: planner.plan_import([create_block([0, 1], flow=99)], ""))
    backup_path = create_backup(site, tmp_path)[0]
    monkeypatch.setattr("splitcast.settings.site_configuration.build_aliases", lambda *_: aliases)
    with closing(ReadingStore(site / "state", 60)) as store:
        block = create_block([1], [aliases.get("a", "a")], flow=7)
        store.apply_operation(replace(plan_post(block), aliases=aliases))
        with store.environment.begin_write() as transaction:
            transaction.put(next(key for key, _ in transaction.cursor() if key[:1] == b"l"), b"x")
    assert restore_backup(backup_path, site).readings.losses.history_spans
    assert read_flows(site / "state") == {0: 99, 1: 7}


def test_repair_of_an_overwritten_chunk_needs_no_consent(site, tmp_path):
    write_flow(site, [0, 1], 123.456)
    backup_path = create_backup(site, tmp_path)[0]
    for _ in range(2):  # the first restore changes the chunk's version
        corrupt_flow(site, 123.456)
        assert restore_backup(backup_path, site).readings.losses[:5] == ([], [], 0, 0, True)
    assert read_flows(site / "state") == pytest.approx({0: 123.456, 1: 123.456})
    undo_last_change(site)
    assert read_flows(site / "state") == {0: 5, 1: 5}


def undo_last_change(site):
    run_plan(site, lambda planner: planner.plan_reversal(planner.store.list_changes()[-1], True))


def corrupt_record(site, prefix):
    with (
        closing(ReadingStore(site / "state", 60)) as store,
        store.environment.begin_write() as transaction,
    ):
        key, value = next(item for item in transaction.cursor() if item[0][:1] == prefix)
        transaction.put(key, value[:-1] + bytes([value[-1] ^ 1]))


def test_lost_overwrite_needs_consent_but_reverts_no_other_change(site, tmp_path):
    write_flow(site, [0, 1], 123.456), write_flow(site, [100], 7)
    backup_path = create_backup(site, tmp_path)[0]
    write_flow(site, [1], 8)
    run_plan(site, lambda planner: planner.plan_deletion(START + 6000, None, None))
    corrupt_flow(site, 123.456)
    expected_files = read_files(site, "**/[!l]*")  # without LMDB's lock files
    with pytest.raises(LossError):
        restore_backup(backup_path, site)
    assert expected_files.items() <= read_files(site, "**/*").items()
    assert not list(site.glob("state/replaced-*"))
    restore_backup(backup_path, site, accept_loss=True)
    assert read_flows(site / "state") == pytest.approx({0: 123.456, 1: 123.456})


def test_lost_deletion_needs_consent(site, backup_path):
    run_plan(site, lambda planner: planner.plan_deletion(START + 60, None, None))
    corrupt_record(site, b"l")
    with pytest.raises(LossError):
        restore_backup(backup_path, site)


def test_equal_version_of_another_history_hides_no_loss(site, backup_path):
    shutil.rmtree(site / "state/readings")
    write_flow(site, [0, 1], 123.456)
    corrupt_flow(site, 123.456)
    with pytest.raises(LossError):
        restore_backup(backup_path, site)


@pytest.mark.parametrize("prefix", [b"c", b"h", b"l", b"r"])
def test_corrupt_record_that_the_backup_has_is_no_loss(site, tmp_path, prefix):
    run_plan(site, lambda _: [replace(plan_post(create_block([1], flow=7)), request_id="key")])
    backup_path = create_backup(site, tmp_path)[0]
    write_flow(site, [100], 1)
    corrupt_record(site, prefix)
    assert restore_backup(backup_path, site).readings.losses[:5] == ([], [], 0, 0, True)


@pytest.mark.parametrize("fault", ["corruption", "loss", "loss and a part"])
def test_outdated_parts_of_the_backup_replace_no_later_value(site, tmp_path, fault):
    def post_part(offset_s, flow):
        part = ReadingParts(30, create_flows({(START + offset_s, "a"): flow}))
        run_plan(site, lambda _: [plan_post(create_block([]), [part])])

    post_part(120, 900), post_part(150, 1)
    backup_path = create_backup(site, tmp_path)[0]
    if "loss" in fault:
        shutil.rmtree(site / "state/readings")
        write_flow(site, [2], 3)
        if "part" in fault:
            post_part(150, 1)
    else:
        post_part(120, 2)
        corrupt_record(site, b"l")
    restore_backup(backup_path, site)
    post_part(150, 1)
    assert read_flows(site / "state")[2] == 3


@pytest.mark.parametrize("second_command", ["write", "2.zip", "3.zip"])
def test_only_a_complete_backup_ends_a_loss_before_the_start(site, tmp_path, second_command):
    for number in (1, 2, 3):
        write_flow(site, [100 * number], 1)
        create_backup(site, tmp_path / f"{number}.zip")
    with closing(open_version_marker(site)) as marker:
        marker.path.parent.mkdir()
        marker.write_id(4)
    shutil.rmtree(site / "state")
    restore_backup(tmp_path / "1.zip", site)
    if second_command == "write":
        write_flow(site, [-100], 1), write_flow(site, [-200], 1)
    else:
        restore_backup(tmp_path / second_command, site)
    with (
        closing(CheckpointStore(site / "state")) as checkpoints,
        closing(ReadingStore(site / "state", 60)) as store,
    ):
        assert bool(LossMonitor(checkpoints, store, None).loss) == (second_command != "3.zip")


def test_finalized_import_that_equals_a_corrected_post_is_reported(site, tmp_path):
    write_flow(site, [1], 7)
    backup_path = create_backup(site, tmp_path)[0]
    run_plan(site, lambda planner: planner.plan_import([create_block([1], flow=5)], ""))
    run_plan(site, lambda planner: planner.plan_finalization(planner.store.list_changes()[-1], 0))
    assert restore_and_compare(backup_path, site) == {1: (5, 7)}


def test_generation_starts_before_the_settings_are_restored(backup_path, tmp_path, monkeypatch):
    def replace_and_interrupt(path, *arguments):
        replace_file(path, *arguments)
        if path.name == "site.toml":
            raise KeyboardInterrupt

    monkeypatch.setattr("splitcast.storage.backup.backup_file.replace_file", replace_and_interrupt)
    with pytest.raises(KeyboardInterrupt):
        restore_backup(backup_path, tmp_path / "new")
    assert (tmp_path / "new/.generation.toml").exists()


def create_parts(flows):
    """`flows` is keyed by the offset in minute 2."""
    cells = {(START + 120 + offset_s, "a"): flow for offset_s, flow in flows.items()}
    return [ReadingParts(30, create_flows(cells))]


def post_parts(site, flows):
    run_plan(site, lambda _: [plan_post(create_block([]), create_parts(flows))])


@pytest.mark.parametrize(
    ("saved", "stored", "differences", "restored", "later", "expected"),
    [
        ({0: 90, 30: 1}, {}, {}, 91, {0: 4}, 5),
        ({0: 90}, {}, {}, None, {30: 1}, 91),
        ({0: 90}, {30: 1}, {}, 91, {0: 4}, 5),
        ({0: 90, 30: 1}, {0: 90}, {}, 91, {0: 4}, 5),
        ({0: 90, 30: 1}, {0: 4}, {2: (None, 91)}, None, {30: 2}, 6),
        ({0: 90}, {0: 4}, {}, None, {30: 1}, 5),
    ],
)
def test_parts_fill_a_gap_unless_a_stored_one_differs(
    site, saved, stored, differences, restored, later, expected
):
    post_parts(site, saved)
    backup_path = create_backup(site, site.parent)[0]
    shutil.rmtree(site / "state/readings")
    write_flow(site, [100], 1)
    if stored:
        post_parts(site, stored)
    assert restore_and_compare(backup_path, site) == differences
    assert read_flows(site / "state").get(2) == restored
    post_parts(site, later)
    assert read_flows(site / "state")[2] == expected


def test_restore_revives_no_deleted_part(site):
    post_parts(site, {0: 90})
    backup_path = create_backup(site, site.parent)[0]
    run_plan(site, lambda planner: planner.plan_deletion(START + 120, None, None))
    restore_backup(backup_path, site)
    post_parts(site, {30: 1})
    assert read_flows(site / "state") == {0: 5, 1: 5}


@pytest.mark.parametrize("is_final", [False, True])
@pytest.mark.parametrize("is_undone_in_store", [False, True])
@pytest.mark.parametrize("kind", ["import", "post"])
def test_undo_on_either_side_is_reported(site, tmp_path, kind, is_undone_in_store, is_final):
    block = create_block([1, 100], flow=7)
    run_plan(site, lambda x: [plan_post(block)] if kind == "post" else x.plan_import([block], ""))
    other_site = shutil.copytree(site, tmp_path / "other")
    undo_last_change(site)
    if is_final:
        run_plan(site, lambda planner: planner.plan_retention(0, 4e9))
    source, target = (other_site, site) if is_undone_in_store else (site, other_site)
    expected = read_flows(target / "state")
    differences = restore_and_compare(create_backup(source, tmp_path)[0], target)
    assert read_flows(target / "state") == expected
    assert differences == (
        {1: (5, 7), 100: (None, 7)} if is_undone_in_store else {1: (7, 5), 100: (7, None)}
    )


def test_empty_store_becomes_a_copy_with_the_undo_history(site, tmp_path):
    write_flow(site, [1], 7)
    backup_path = create_backup(site, tmp_path)[0]
    shutil.rmtree(site / "state/readings")
    assert read_flows(site / "state") == {}
    assert restore_backup(backup_path, site).readings.is_copy
    undo_last_change(site)
    assert read_flows(site / "state") == {0: 5, 1: 5}


@pytest.mark.parametrize("is_imported", [False, True])
def test_filled_and_equal_readings_expire_like_those_of_the_backup(site, tmp_path, is_imported):
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(create_block([0, 1, 100], flow=5), imported=is_imported)
    backup_path = create_backup(site, tmp_path)[0]
    shutil.rmtree(site / "state/readings")
    write_flow(site, [0, 1], 5)
    restore_backup(backup_path, site)
    run_plan(site, lambda planner: planner.plan_retention(START + 86_400, 4e9))
    assert read_flows(site / "state") == ({0: 5, 1: 5, 100: 5} if is_imported else {})


def test_backup_replaces_the_older_copy_of_a_corrupt_chunk(site, tmp_path):
    old_site = shutil.copytree(site, tmp_path / "old")
    write_flow(site, [1, 100], 7)
    backup_path = create_backup(site, tmp_path)[0]
    write_flow(old_site, [3, 100], 2), write_flow(old_site, [2], 123.456)
    corrupt_flow(old_site, 123.456)
    assert restore_and_compare(backup_path, old_site, accept_loss=True) == {100: (2, 7)}
    assert read_flows(old_site / "state") == {0: 5, 1: 7, 3: 2, 100: 2}


def test_import_keeps_posted_parts_of_an_equal_sum(site):
    post_parts(site, {0: 40, 30: 10})
    run_plan(site, lambda planner: planner.plan_import(create_parts({0: 20, 30: 30}), "", False))
    post_parts(site, {30: 5})
    assert read_flows(site / "state")[2] == 45


def test_backup_keeps_a_file_that_is_created_while_it_runs(site, tmp_path, monkeypatch):
    def create_destination(*_):
        path.write_text("other")

    path = tmp_path / "backup.zip"
    monkeypatch.setattr("splitcast.storage.backup.backup_file._copy_weights", create_destination)
    with pytest.raises(InputError, match="never overwrites"):
        create_backup(site, path)
    assert path.read_text() == "other"


def test_parts_of_the_backup_invalidate_no_later_sum(site, tmp_path):
    post_parts(site, {0: 90, 30: 1})
    backup_path = create_backup(site, tmp_path)[0]
    shutil.rmtree(site / "state/readings")
    post_parts(site, {0: 5}), write_flow(site, [2], 3), post_parts(site, {30: 6})
    assert restore_and_compare(backup_path, site) == {2: (11, 91)}
    assert read_flows(site / "state")[2] == 11


def test_repeated_part_in_an_older_copy_hides_no_correction_of_the_backup(site, tmp_path):
    post_parts(site, {0: 90, 30: 1})
    old_site = shutil.copytree(site, tmp_path / "old")
    write_flow(site, [2], 3)
    backup_path = create_backup(site, tmp_path)[0]
    post_parts(old_site, {30: 1})
    assert restore_and_compare(backup_path, old_site) == {2: (91, 3)}


def test_pending_correction_stays_pending_after_a_restore(site, tmp_path):
    post_parts(site, {0: 90, 30: 1})
    backup_path = create_backup(site, tmp_path)[0]
    shutil.rmtree(site / "state/readings")
    write_flow(site, [2], 91), post_parts(site, {0: 4})
    assert restore_and_compare(backup_path, site) == {}
    assert read_flows(site / "state")[2] == 91
    post_parts(site, {30: 1})
    assert read_flows(site / "state")[2] == 5


def test_sum_that_replaced_a_correction_in_an_older_copy_is_reported(site, tmp_path):
    post_parts(site, {0: 90})
    old_site = shutil.copytree(site, tmp_path / "old")
    post_parts(site, {30: 1}), write_flow(site, [2], 3)
    backup_path = create_backup(site, tmp_path)[0]
    write_flow(old_site, [2], 3), post_parts(old_site, {30: 1})
    assert restore_and_compare(backup_path, old_site) == {2: (91, 3)}


def test_corrupt_appended_post_reverts_no_intact_correction(site, tmp_path, monkeypatch):
    monkeypatch.setattr(appendices, "MIN_CHUNK_BYTES", 0)
    path = create_backup(site, tmp_path)[0]
    write_flow(site, [2], 31.4159)
    write_flow(site, [0], 9)
    corrupt_flow(site, 31.4159)
    assert restore_and_compare(path, site, accept_loss=True) == {0: (9, 5)}
    assert read_flows(site / "state") == {0: 9, 1: 5}


def test_source_reverts_no_correction_in_a_salvaged_chunk(site, tmp_path, monkeypatch):
    def pull_flows(minutes, flow):
        with closing(ReadingStore(site / "state", 60)) as store:
            contents = [ReadingParts(0, create_block(minutes, flow=flow))]
            run_operations(store.apply_operation, plan_pull(contents, Pull("feed", 1)))

    monkeypatch.setattr(appendices, "MIN_CHUNK_BYTES", 0)
    path = create_backup(site, tmp_path)[0]
    pull_flows([2], 6)
    write_flow(site, [3], 31.4159)
    write_flow(site, [2], 9)
    corrupt_flow(site, 31.4159)
    restore_backup(path, site, accept_loss=True)
    pull_flows([2, 3], 6)
    assert read_flows(site / "state") == {0: 5, 1: 5, 2: 9, 3: 6}


def test_corrupt_chunk_with_packed_layers_keeps_its_corrections(site, tmp_path, monkeypatch):
    monkeypatch.setattr(packing, "MIN_PACKED_BYTES", 0)
    path = create_backup(site, tmp_path)[0]
    write_flow(site, [2, 3, 4], 6)
    write_flow(site, [0], 9)
    corrupt_flow(site, 6)
    assert restore_backup(path, site, accept_loss=True).readings.losses.reading_spans
    assert {0: 9, 1: 5}.items() <= read_flows(site / "state").items()


def write_version_marker(site):
    (site / "marker").mkdir(exist_ok=True)
    with (
        closing(ReadingStore(site / "state", 60)) as store,
        closing(open_version_marker(site)) as marker,
    ):
        marker.markers[0].write_id(store.get_version())


def test_backup_of_a_missing_reading_store_is_refused(site, backup_path, tmp_path):
    write_version_marker(site)
    shutil.rmtree(site / "state/readings")
    with pytest.raises(InputError, match="is missing, although the site has stored readings"):
        create_backup(site, tmp_path / "second.zip")
    assert not (site / "state/readings").exists()
    assert "is missing or an old copy" in invoke_site_command("doctor", site).output


def test_backup_of_a_rolled_back_store_reports_the_loss(site, tmp_path):
    shutil.copytree(site / "state", tmp_path / "image")
    write_flow(site, [2], 6)
    write_version_marker(site)
    shutil.rmtree(site / "state")
    (tmp_path / "image").rename(site / "state")
    output = invoke_site_command("backup", site, tmp_path / "backup.zip").output
    assert "Warning: the site has lost acknowledged readings" in output
    restore_backup(tmp_path / "backup.zip", tmp_path / "new")
    assert read_loss(tmp_path / "new/state" / LOSS_FILE).first_missing == START + 120


@pytest.mark.parametrize("state", ["absent", "resumed", "readings only", "dismissed"])
def test_restore_keeps_the_loss_reports_of_its_backup(site, tmp_path, state):
    loss = Loss(START, START + 600, START + 120)
    for name in REPORT_FILES:
        save_loss(site / "state" / name, loss)
    path = create_backup(site, tmp_path)[0]
    if state == "dismissed":
        invoke_site_command("dismiss-loss", site)
    else:
        shutil.rmtree(site / "state")
    if state in ("resumed", "readings only"):
        write_flow(site, [100], 6)
    invoke_site_command("restore", site, path, *["--readings-only"] * (state == "readings only"))
    reports = {read_loss(site / "state" / name) for name in REPORT_FILES}
    assert reports == {None if state == "dismissed" else loss}


def test_restore_keeps_which_readings_of_a_chunk_are_exempt(site, tmp_path):
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(create_block([2], flow=6), imported=True)
    path = create_backup(site, tmp_path)[0]
    shutil.rmtree(site / "state/readings")
    write_flow(site, [100], 7)
    restore_backup(path, site)
    assert read_flows(site / "state") == {0: 5, 1: 5, 2: 6, 100: 7}
    with closing(ReadingStore(site / "state", 60)) as store:
        operations = ChangePlanner(store, 1).plan_retention(START + 86_400, time.time() + 1e7)
        run_operations(store.apply_operation, operations)
    assert read_flows(site / "state") == {2: 6}


def test_backup_with_qualified_ids_differs_from_a_store_without_them(site, tmp_path):
    other = shutil.copytree(site, tmp_path / "other")
    with closing(ReadingStore(other / "state", 60)) as store:
        post = plan_post(create_block([2], ["north/a"], flow=6))
        store.apply_operation(replace(post, aliases={"a": "north/a"}))
    write_flow(site, [0], 9)
    assert restore_and_compare(create_backup(other, tmp_path)[0], site) == {0: (9, 5)}
    with closing(ReadingStore(site / "state", 60)) as store:
        assert get_cells(*store.read_blocks()) == {(0, "a"): 9, (1, "a"): 5, (2, "a"): 6}


def test_newer_backup_reports_a_fill_whose_undo_it_has_finalized(site, tmp_path):
    with closing(ReadingStore(site / "state", 60)) as store:
        operations = ChangePlanner(store, 1).plan_import([create_block([50], flow=7)], "file")
        change_id = run_operations(store.apply_operation, operations).change_id
    older = create_backup(site, tmp_path / "older.zip")[0]
    invoke_site_command("undo", site, change_id)
    invoke_site_command("finalize", site, "--yes")
    newer = create_backup(site, tmp_path / "newer.zip")[0]
    shutil.rmtree(site / "state/readings")
    write_flow(site, [100], 6)
    restore_backup(older, site)
    assert restore_and_compare(newer, site) == {50: (7, None)}


def test_corrupt_chunk_with_packed_layers_keeps_an_imported_correction(site, tmp_path, monkeypatch):
    monkeypatch.setattr(packing, "MIN_PACKED_BYTES", 0)
    write_flow(site, [2, 3], 6)
    path = create_backup(site, tmp_path)[0]
    with closing(ReadingStore(site / "state", 60)) as store:
        operations = ChangePlanner(store, 1).plan_import([create_block([0, 1], flow=9)], "file")
        run_operations(store.apply_operation, operations)
    corrupt_flow(site, 6)
    restore_backup(path, site, accept_loss=True)
    assert read_flows(site / "state") == {0: 9, 1: 9, 2: 6, 3: 6}


def test_older_backup_with_an_undone_import_lists_no_later_post(site, tmp_path):
    with closing(ReadingStore(site / "state", 60)) as store:
        operations = ChangePlanner(store, 1).plan_import([create_block([50], flow=7)], "file")
        change_id = run_operations(store.apply_operation, operations).change_id
    invoke_site_command("undo", site, change_id)
    older = create_backup(site, tmp_path / "older.zip")[0]
    invoke_site_command("redo", site, change_id)
    write_flow(site, [51, 70], 8)
    newer = create_backup(site, tmp_path / "newer.zip")[0]
    shutil.rmtree(site / "state/readings")
    write_flow(site, [100], 6)
    restore_backup(newer, site)
    assert restore_and_compare(older, site).keys() <= {50}


@pytest.mark.parametrize("ending", ["interrupted", "finished", "finalized"])
def test_restore_keeps_an_undo_that_has_run_since_it_began(site, tmp_path, ending):
    with closing(ReadingStore(site / "state", 60)) as store:
        planner = ChangePlanner(store, 1)
        block = create_block([100, 10_000], flow=7)
        run_operations(store.apply_operation, planner.plan_import([block], "wrong"))
        (change,) = store.list_changes()
    backup_path, read_layers = create_backup(site, tmp_path)[0], Restoration._read_layers

    def undo_and_read_layers(self, source, index):
        if changes:
            planner = ChangePlanner(self._store, 1)
            operations = planner.plan_reversal(changes.pop(), True)
            count = 1 if ending == "interrupted" else None
            run_operations(self._store.apply_operation, itertools.islice(operations, count))
            if ending == "finalized":
                operations = planner.plan_finalization(change, time.time())
                run_operations(self._store.apply_operation, operations)
        return read_layers(self, source, index)

    changes = [change]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Restoration, "_read_layers", undo_and_read_layers)
        assert restore_and_compare(backup_path, site)[100] == (None, 7)
    assert 100 not in read_flows(site / "state")

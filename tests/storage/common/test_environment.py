import os
import resource
import select
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import psutil
import pytest

from splitcast.errors import CorruptStoreError, StorageError, StoreRemovedError
from splitcast.storage.common.environment import Environment
from tests.support.cluster import wait_until

MAP_SIZE = 1 << 28
VALUE = bytes(range(256)) * 400
HOLD_TRANSACTION = """
import sys, lmdb
transaction = lmdb.open(sys.argv[1], map_size=1 << 28).begin(write=sys.argv[2] == "write")
if sys.argv[2] == "write":
    transaction.put(b"key", b"uncommitted")
print("ready", flush=True)
sys.stdin.read()
"""


@pytest.fixture
def environment(tmp_path):
    with closing(Environment(tmp_path, MAP_SIZE)) as environment:
        put_value(environment, VALUE)
        yield environment


def put_value(environment, value, key=b"key"):
    with environment.begin_write() as transaction:
        transaction.put(key, value)


def get_value(environment, key=b"key"):
    with environment.begin_read() as transaction:
        return transaction.get(key)


@contextmanager
def hold_transaction_until_killed(directory, kind):
    command = [sys.executable, "-c", HOLD_TRANSACTION, directory, kind]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"ready\n"
            yield
        finally:
            process.kill()


@pytest.mark.parametrize("remaining_share", [0, 0.001, 0.1, 0.5, 0.9])
def test_truncated_file_is_reported_and_kept(environment, tmp_path, remaining_share):
    environment.close()
    path = tmp_path / "data.mdb"
    os.truncate(path, int(path.stat().st_size * remaining_share))
    content = path.read_bytes()
    with pytest.raises(CorruptStoreError):
        Environment(tmp_path, MAP_SIZE)
    assert path.read_bytes() == content


def test_killed_reader_does_not_grow_the_file(environment, tmp_path):
    with hold_transaction_until_killed(tmp_path, "read"):
        put_value(environment, VALUE)
    for _ in range(40):
        put_value(environment, VALUE)
    assert (tmp_path / "data.mdb").stat().st_size < 12 * len(VALUE)


def test_killed_writer_releases_a_waiting_writer(environment, tmp_path):
    with ThreadPoolExecutor(1) as executor:
        with hold_transaction_until_killed(tmp_path, "write"):
            write = executor.submit(put_value, environment, b"new", b"other")
            wait_until(write.running)
            assert get_value(environment) == VALUE
            assert not write.done()
        write.result(timeout=60)
    assert (get_value(environment), get_value(environment, b"other")) == (VALUE, b"new")


@pytest.mark.parametrize("free_bytes", [0, 20_000])  # the second gives a short write
def test_write_succeeds_again_after_the_file_could_not_grow(environment, tmp_path, free_bytes):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    max_size = (tmp_path / "data.mdb").stat().st_size + free_bytes
    resource.setrlimit(resource.RLIMIT_FSIZE, (max_size, limits[1]))
    try:
        with pytest.raises(StorageError, match="File too large"):
            put_value(environment, VALUE * 2)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert get_value(environment) == VALUE
    put_value(environment, VALUE * 2)
    assert get_value(environment) == VALUE * 2


def test_write_succeeds_again_after_a_failed_meta_page_write(environment, tmp_path):
    [meta_file] = [
        file
        for file in psutil.Process().open_files()
        if file.path == str(tmp_path / "data.mdb") and file.flags & os.O_DSYNC
    ]
    with open(os.devnull, "rb") as read_only:
        os.dup2(read_only.fileno(), meta_file.fd)
    with pytest.raises(StorageError):
        put_value(environment, b"lost")
    assert get_value(environment) == VALUE
    put_value(environment, b"saved")
    assert get_value(environment) == b"saved"


def test_unmap_pages_empties_the_resident_set(environment, tmp_path):
    def get_resident_bytes():
        maps = psutil.Process().memory_maps()
        return sum(entry.rss for entry in maps if entry.path == str(tmp_path / "data.mdb"))

    get_value(environment)
    assert get_resident_bytes() >= len(VALUE)
    environment.unmap_pages()
    assert get_resident_bytes() == 0


@pytest.mark.parametrize("is_replaced", [False, True])
def test_commit_to_an_unlinked_file_is_not_confirmed(environment, tmp_path, is_replaced):
    data_path = tmp_path / "data.mdb"
    content = data_path.read_bytes()
    data_path.unlink()
    if is_replaced:
        data_path.write_bytes(content)
    with pytest.raises(StoreRemovedError):
        put_value(environment, b"lost")


OPEN_AND_WAIT = """
import pathlib, sys
from splitcast.storage.common.environment import Environment
print(flush=True)
sys.stdin.readline()
environment = Environment(pathlib.Path(sys.argv[1]), 1 << 26)
print(flush=True)
sys.stdin.read()
"""


def test_process_that_opens_a_store_during_its_replacement_does_not_empty_it(tmp_path, monkeypatch):
    command = [sys.executable, "-c", OPEN_AND_WAIT, tmp_path / "store"]
    with (
        closing(Environment(tmp_path / "store", 1 << 26)) as store,
        subprocess.Popen(
            command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as other,
    ):
        for value in (b"1", b"2"):
            with store.begin_write() as transaction:
                transaction.put(b"key", value)
        store.copy_snapshot(tmp_path / "copy")
        other.stdout.readline()

        def let_other_process_open(_):
            other.stdin.write(b"\n")
            select.select([other.stdout], [], [], 0.2)  # it times out while the store is locked

        monkeypatch.setattr(
            "splitcast.storage.common.environment.sync_directory", let_other_process_open
        )
        store.replace_data(tmp_path / "copy/data.mdb")
        with store.begin_read() as transaction:
            assert transaction.get(b"key") == b"2"

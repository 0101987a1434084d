"""A replica's durable log. One `RecordStore` holds records that are told apart by key prefix:

b           the log's base, without its configuration
c           the base's configuration
e INDEX     an entry, without its step
h           the format version, the vote, the commit index, the stores' mark, the seal, and the
            number of the write for the witness
l           the base of the step log (see `record_store.py`)

`logged_steps.py` has the records of the steps. Version 1 had the base in `h`, the mark and
whole shared files in a record `a`, and the change time of the seal's file as the seal. Version 2
had a record `o` and no write number. Version 3 had no step log, and other operations in its
entries. Version 4 had fewer kinds of operations. The first write migrates each.
"""

import os
import secrets
from contextlib import closing, suppress
from itertools import chain
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from splitcast.errors import StorageError
from splitcast.replication.configuration import Configuration
from splitcast.replication.log import Base, Log, StoreMark, VoteRecord, Write
from splitcast.replication.messages import Entry, Standing
from splitcast.settings.replica_settings import LOG_DIRECTORY
from splitcast.storage.common.seal import read_seal
from splitcast.storage.replica_log.log_records import LogRecords, RecordChanges, encode_key
from splitcast.storage.replica_log.logged_steps import StepWriter, read_steps
from splitcast.storage.replica_log.record_store import RecordStore
from splitcast.storage.replica_log.witness import Witness
from splitcast.system.files import replace_file

FORMAT_VERSION = 5
SEAL_FILE = "seal"
APPLIED_KEY, BASE_KEY, CONFIGURATION_KEY, HEADER_KEY, ORPHANS_KEY = b"a", b"b", b"c", b"h", b"o"
ENTRY_PREFIX = b"e"


class _Version1Files(Struct, frozen=True):
    files: dict[str, tuple[int, bytes]] = {}  # each one's version and content


class _Header(Struct, frozen=True, omit_defaults=True):
    format_version: int
    vote: VoteRecord = VoteRecord()
    seal: int = 0
    commit_index: int = 0
    mark: StoreMark | None = StoreMark()
    base: Base | None = None  # only in version 1
    write_number: int = 0


class _Contents(NamedTuple):
    values: dict[bytes, object]  # of the records without a prefix, as last written
    indexes: range  # of the entries
    steps: StepWriter


class ReplicaLogStore:
    """Loads a replica's log, and saves each change of it in one durable transaction.

    The seal file reveals a copy of the store, and `witness` an older image of its disk.
    """

    def __init__(self, state_directory: Path, witness: Witness | None = None) -> None:
        self._witness = witness
        # An unconfirmed log continues from a number that no other image of its disk has.
        self._write_number = secrets.randbits(62)
        self._directory = state_directory / LOG_DIRECTORY
        self._store = RecordStore(self._directory)
        self._contents: _Contents | None = None
        self._seal_path = self._directory / SEAL_FILE
        if not self._seal_path.exists():
            replace_file(self._seal_path, b"")
        self._seal = read_seal(self._seal_path)

    def load_log(self) -> Log:
        """The standing is at most ADMITTED without the witness or in a copy, SUSPECT if both."""
        with self._store.begin_read() as records:
            (header, base), steps = self._read_header(records), read_steps(records)
            entries = [
                replace(
                    records.read_required(encode_key(ENTRY_PREFIX, index), Entry),
                    step=steps.get(index),
                )
                for index in self._read_indexes(records)
            ]
        vote, admissions = header.vote, {}
        seal = self._seal_path.stat().st_ctime_ns if header.format_version == 1 else self._seal
        is_confirmed = self._witness and self._witness.confirms_write(header.write_number)
        if (
            header.seal != seal
        ):  # a copy gets a new write number, since its original may still exist
            standing = Standing.ADMITTED if is_confirmed else Standing.SUSPECT
            vote = replace(vote, standing=min(vote.standing, standing))
        elif self._witness and is_confirmed:
            self._write_number = header.write_number
            self._witness.record_write(header.write_number)
            admissions = self._witness.read_admissions()
        else:
            vote = replace(vote, standing=min(vote.standing, Standing.ADMITTED))
        log = Log(vote, base, entries, header.commit_index, header.mark)
        log.merge_admissions(admissions)
        return log

    def read_version_1_files(self) -> dict[str, tuple[int, bytes]]:
        with self._store.begin_read() as records:
            record = records.read_record(APPLIED_KEY, _Version1Files)
        return record.files if record else {}

    def reset_log(self, vote: VoteRecord, base: Base, mark: StoreMark) -> None:
        self.write_log(Write(vote, base, base.index + 1, [], 0, base.index, mark))

    def write_log(self, write: Write) -> None:
        write_number = self._write_number + 1
        values: dict[bytes, object] = {
            HEADER_KEY: _Header(
                FORMAT_VERSION,
                write.vote,
                self._seal,
                write.commit_index,
                write.mark,
                write_number=write_number,
            ),
            BASE_KEY: replace(write.base, configuration=Configuration()),
            CONFIGURATION_KEY: write.base.configuration,
        }
        indexes = range(write.base.index + 1, write.first_index + len(write.entries))
        kept_indexes = range(max(indexes.start, write.step_index), write.first_index)
        contents, self._contents = self._contents, None  # unknown after a failed commit
        changes = RecordChanges()
        if contents is None:
            with self._store.begin_recovery() as records:
                contents = _Contents({}, self._read_indexes(records), StepWriter(records, changes))
            changes.delete_record(APPLIED_KEY)
            changes.delete_record(ORPHANS_KEY)
        for key, value in values.items():
            if value != contents.values.get(key):
                changes.put_record(key, value)
        start, stop = contents.indexes.start, contents.indexes.stop
        dropped = range(start, min(stop, indexes.start)), range(max(start, indexes.stop), stop)
        for index in chain(*dropped):
            changes.delete_record(encode_key(ENTRY_PREFIX, index))
        entries = list(enumerate(write.entries, write.first_index))
        for index, entry in entries:
            changes.put_record(encode_key(ENTRY_PREFIX, index), replace(entry, step=None))
        new_steps = ((index, entry.step) for index, entry in entries if entry.step)
        contents.steps.replace_steps(changes, kept_indexes, new_steps)
        self._store.commit_changes(changes)
        self._contents = _Contents(values, indexes, contents.steps)
        self._write_number = write_number
        if self._witness:
            self._witness.record_write(write_number)

    def close(self) -> None:
        """Under sudo, the site's user gets the stores that a command has created."""
        self._store.close()
        state_directory = self._directory.parent
        if os.geteuid() == 0 and (owner := state_directory.parent.stat()).st_uid:
            for path in (state_directory, *state_directory.rglob("*")):
                with suppress(FileNotFoundError):
                    if path.lstat().st_uid == 0:
                        os.lchown(path, owner.st_uid, owner.st_gid)

    def _read_header(self, records: LogRecords) -> tuple[_Header, Base]:
        header = records.read_record(HEADER_KEY, _Header) or _Header(FORMAT_VERSION)
        if header.format_version > FORMAT_VERSION:
            raise StorageError(
                f"store {self._directory} has format version {header.format_version}, "
                f"expected at most {FORMAT_VERSION}"
            )
        if header.base:
            mark = records.read_record(APPLIED_KEY, StoreMark) or StoreMark()
            return replace(header, commit_index=mark.index, mark=mark), header.base
        base = records.read_record(BASE_KEY, Base) or Base()
        configuration = records.read_record(CONFIGURATION_KEY, Configuration)
        return header, replace(base, configuration=configuration or Configuration())

    def _read_indexes(self, records: LogRecords) -> range:
        first_index = self._read_header(records)[1].index + 1
        return range(first_index, first_index + len(records.list_keys(ENTRY_PREFIX)))


def read_log(state_directory: Path) -> Log:
    with closing(ReplicaLogStore(state_directory)) as store:
        return store.load_log()

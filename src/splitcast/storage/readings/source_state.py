"""What the store keeps for each pulled source, beside the values that it has sent.

A source's process has no files, since any replica may run it next. It saves its state and its
named documents here, in the transactions of its readings. Each start of that process begins a
session, and the store ignores the writes of all earlier sessions. See journal/pulled-sources.md.
"""

from typing import NamedTuple

from msgspec import Struct, msgpack
from msgspec.structs import replace

from splitcast.storage.readings.operations import (
    RestoreSourceRecord,
    SourceProgress,
    SourceUpdate,
)
from splitcast.storage.readings.records import Records, SourceRecord
from splitcast.storage.readings.stamps import find_newest_stamp

MAX_OUTAGE_S = 7 * 86_400  # that a store of format 4 is assumed to have at its expiry_end
STATE_NAME = ""  # of the SourceRecord that holds the SourceState


class SourceState(Struct, frozen=True, omit_defaults=True):
    session: str = ""  # the only one that may write
    source_time: int = 0  # the highest one that the source has used
    progress: SourceProgress = SourceProgress()
    # Retention has removed values of the source from `expired_start` to `expired_end`.
    expired_start: int = 0
    expired_end: int = 0

    def add_expired_span(self, start: int, end: int) -> "SourceState":
        if not end:
            return self
        start = min(start, self.expired_start) if self.expired_end else start
        return replace(self, expired_start=start, expired_end=max(end, self.expired_end))


class SavedSource(NamedTuple):
    """What a source's process starts from."""

    state: SourceState = SourceState()
    documents: dict[str, bytes] = {}  # noqa: RUF012


def read_source_state(records: Records, source: str) -> SourceState:
    """A store of format 4 has no state, so it is derived from the source's newest values."""
    if record := records.read_source_record(source, STATE_NAME):
        return msgpack.decode(record.content, type=SourceState)
    return _derive_state(records, source)


def read_saved_source(records: Records, source: str) -> SavedSource:
    state = read_source_state(records, source)
    # After a salvage, the newest values may be lost. Only a source with {{since}} saves progress.
    if (timestamp := _derive_state(records, source).progress.timestamp) > 0:
        timestamp = min(timestamp, state.progress.timestamp or timestamp)
        state = replace(state, progress=replace(state.progress, timestamp=timestamp))
    saved = (records.read_source_record(*key) for key in records.list_source_keys(source))
    return SavedSource(state, {x.name: x.content for x in saved if x and x.name != STATE_NAME})


def apply_source_update(
    records: Records, source: str, source_time: int, update: SourceUpdate
) -> bool:
    """Return False, and change nothing, if another session has replaced that of `update`."""
    state = read_source_state(records, source)
    if not (update.begins_session or update.session == state.session):
        return False
    state = replace(
        state,
        session=update.session,
        source_time=max(state.source_time, source_time),
        progress=update.progress or state.progress,
    )
    _write_state(records, source, state)
    for name in update.deleted_names:
        records.write_source_record(SourceRecord(source, name, b""))
    for name, content in update.documents.items():
        records.write_source_record(SourceRecord(source, name, content))
    return True


def record_expiry(records: Records, index: int) -> None:
    """Call it before retention deletes pulled values of the chunk `index`."""
    start = index * records.chunk_span_s
    for source in sorted({key.source for key in records.list_pulled_keys(index)}):
        state = read_source_state(records, source)
        _write_state(records, source, state.add_expired_span(start, start + records.chunk_span_s))


def restore_source_record(records: Records, operation: RestoreSourceRecord) -> None:
    """Restoring the state ends the session, so that a running source starts again from it."""
    source, name = operation.source, operation.name
    if name == STATE_NAME:
        saved = msgpack.decode(operation.content, type=SourceState)
        merged = merge_states(read_source_state(records, source), saved)
        _write_state(records, source, replace(merged, session=""))
    elif not records.read_source_record(source, name):
        records.write_source_record(SourceRecord(source, name, operation.content))


def merge_states(stored: SourceState, saved: SourceState) -> SourceState:
    """Return `stored` with what a backup's state `saved` adds, such as the gap between the two."""
    ours, theirs = stored.progress, saved.progress
    if theirs.timestamp > ours.timestamp:
        progress = theirs
    elif 0 < theirs.timestamp < ours.first_timestamp:
        gaps = *ours.gaps, (theirs.timestamp, ours.first_timestamp), *theirs.gaps
        progress = SourceProgress(ours.timestamp, theirs.first_timestamp, gaps)
    else:
        progress = ours
    source_time = max(stored.source_time, saved.source_time)
    merged = replace(stored, source_time=source_time, progress=progress)
    return merged.add_expired_span(saved.expired_start, saved.expired_end)


def _write_state(records: Records, source: str, state: SourceState) -> None:
    records.write_source_record(SourceRecord(source, STATE_NAME, msgpack.encode(state)))


def _derive_state(records: Records, source: str) -> SourceState:
    if not (keys := [key for key in records.list_pulled_keys() if key.source == source]):
        return SourceState()
    index = keys[-1].chunk_index
    chunks = [
        x for key in keys if key.chunk_index == index and (x := records.read_pulled_values(key))
    ]
    # A source that has lost values to retention has others that are about to expire.
    span_s, expiry_end = records.chunk_span_s, records.metadata.expiry_end
    margin_s = min(MAX_OUTAGE_S, (index * span_s - expiry_end) // 2 + span_s)
    has_expired = any(0 <= key.start - expiry_end < margin_s for key in keys)
    return SourceState(
        source_time=max(map(find_newest_stamp, chunks), default=0),
        progress=SourceProgress(max((chunk.get_last_timestamp() for chunk in chunks), default=0)),
        expired_end=expiry_end if has_expired else 0,
    )

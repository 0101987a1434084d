"""Restores what pulled sources have sent. Without it, they would replace restored corrections."""

import time
from collections.abc import Iterator, Mapping

from msgspec import msgpack

from splitcast.schema.readings import ReadingParts
from splitcast.storage.readings.layers import rename_layers, select_valid_cells
from splitcast.storage.readings.operations import RestorePulledValues, RestoreSourceRecord
from splitcast.storage.readings.posts import split_contents
from splitcast.storage.readings.pulled import select_newer_values
from splitcast.storage.readings.records import PulledKey
from splitcast.storage.readings.source_state import STATE_NAME, merge_states, read_source_state
from splitcast.storage.readings.stamps import decode_chunk, find_newest_stamp, rename_detectors
from splitcast.storage.readings.store import ReadingStore


def plan_pulled_restore(
    store: ReadingStore, backup: ReadingStore, aliases: Mapping[str, str], expiry_end: int
) -> Iterator[RestorePulledValues | RestoreSourceRecord]:
    """Apply each operation before the next. Posted readings before `expiry_end` have expired."""
    with backup.open_records() as records:
        pulled_keys, source_keys = records.list_pulled_keys(), records.list_source_keys()
        sources = sorted({key.source for key in pulled_keys} | {key[0] for key in source_keys})
        states = {source: read_source_state(records, source) for source in sources}
    kept_keys = []
    for key in pulled_keys:
        start = key.chunk_index * store.chunk_span_s
        with store.open_records() as records:
            is_expired = 0 != expiry_end > start and not records.list_chunk_indexes(
                start, start + 1
            )
        if is_expired:
            state = states[key.source]
            states[key.source] = state.add_expired_span(start, start + store.chunk_span_s)
        else:
            kept_keys.append(key)
    for source, name in source_keys:
        with store.open_records() as records:
            if name == STATE_NAME or records.read_source_record(source, name):
                continue
        with backup.open_records() as records:
            record = records.read_source_record(source, name)
        assert record
        yield RestoreSourceRecord(
            time=time.time(), source=source, name=name, content=record.content
        )
    for source, saved in states.items():
        with store.open_records() as records:
            stored = read_source_state(records, source)
        if merge_states(stored, saved) != stored:
            content = msgpack.encode(saved)
            yield RestoreSourceRecord(
                time=time.time(), source=source, name=STATE_NAME, content=content
            )
    for key in kept_keys:
        yield from _plan_segment(store, backup, key, aliases)


def _plan_segment(
    store: ReadingStore, backup: ReadingStore, key: PulledKey, aliases: Mapping[str, str]
) -> Iterator[RestorePulledValues]:
    with backup.open_records() as records:
        chunk = records.read_pulled_values(key)
        readings = records.read_chunk(key.chunk_index)
        if key.period_s:
            layers = rename_layers(records.read_layers(key.chunk_index, readings), aliases)
            stored = select_valid_cells(layers, key.period_s, store.interval_s)
        else:
            stored = decode_chunk(readings and rename_detectors(readings, aliases))
    assert chunk
    saved = decode_chunk(rename_detectors(chunk, aliases))
    for content in split_contents([ReadingParts(key.period_s, saved)], store.interval_s):
        with store.open_records() as records:
            cells = saved.align_cells(content.block)
            chunks = list(
                select_newer_values(records, key.source, key.period_s, cells, stored, aliases)
            )
        for source, chunk in chunks:
            yield RestorePulledValues(
                time=time.time(),
                source=source,
                source_time=find_newest_stamp(chunk),
                content=ReadingParts(key.period_s, chunk.get_block()),
                stamps=chunk.stamps,
            )

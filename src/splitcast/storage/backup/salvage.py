"""Copies every intact record of a corrupt reading store into a new store, and names what is lost.

Keys have no checksum, so a record is identified by its value wherever that is possible.
"""

import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import compress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.storage.common.checksums import CHECKSUM_SIZE, compute_checksum
from splitcast.storage.common.commit_marker import CommitMarker
from splitcast.storage.common.environment import DATA_FILE
from splitcast.storage.common.page_scan import PageScanner, ScannedValue
from splitcast.storage.readings import migration
from splitcast.storage.readings import records as keys
from splitcast.storage.readings.chunk_write import ChunkWrite
from splitcast.storage.readings.chunks import TOMBSTONE, Chunk, count_differences, find_readings
from splitcast.storage.readings.layers import (
    REVISIONS_ID,
    WHOLE_INTERVALS,
    Layer,
    combine_layers,
    compute_readings,
)
from splitcast.storage.readings.operations import (
    LOST_CHANGE_DESCRIPTION,
    SOURCE_DESCRIPTION_PREFIX,
    Change,
    FinalChange,
    RequestRecord,
)
from splitcast.storage.readings.records import (
    Appendix,
    Metadata,
    PulledValues,
    Records,
    Revision,
    SourceRecord,
    StoredLayers,
    decode_integer,
    get_key,
)
from splitcast.storage.readings.selection import select_layers
from splitcast.storage.readings.stamps import (
    decode_chunk,
    encode_chunk,
    find_newest_stamp,
    rename_detectors,
)
from splitcast.storage.readings.store import MAX_CHUNKS_PER_TRANSACTION, ReadingStore

INDEX_KEY_SIZE, PAIR_KEY_SIZE = 1 + keys.INTEGER_SIZE, 1 + 2 * keys.INTEGER_SIZE
MAX_TIMESTAMP = 1 << 33  # a key with a later time is damaged
_RECORD_TYPES = (
    PulledValues,
    SourceRecord,
    Appendix,
    Chunk,
    StoredLayers,
    Revision,
    Change,
    Metadata,
    FinalChange,
    migration.LegacyParts,
)


class Losses(NamedTuple):
    """What was written after the backup, and may be missing."""

    reading_spans: list[tuple[int, int]]
    history_spans: list[tuple[int, int]]  # their undo history, deletions and pending parts
    record_count: int  # of changes and idempotency keys
    commit_count: int  # the newest
    is_complete: bool  # false if a part of the index is lost, which may have had further records
    version: int  # that the corrupt store had
    outdated_spans: list[tuple[int, int]]  # the `reading_spans` whose salvaged values may be old

    @property
    def needs_consent(self) -> bool:
        """Whether the new store omits corrupt data that readings or keys depend on.

        Unreadable history alone changes no reading. Commits that an intact file lacks are not
        omitted either, and the site reports them.
        """
        return bool(self.reading_spans or self.record_count or not self.is_complete)


class LossError(InputError):
    """A restore has stopped, because `losses` need consent."""

    def __init__(self, losses: Losses) -> None:
        super().__init__("nothing was changed, because writes since the backup may be lost")
        self.losses = losses


class _Candidate(NamedTuple):
    order: tuple[float, ...]  # among the copies of one record
    is_live: bool
    offset: int
    size: int
    payload: bytes = b""  # the backup's copy of a corrupt value


def salvage_store(
    directory: Path, target: ReadingStore, backup: ReadingStore, aliases: dict[str, str]
) -> Losses:
    """Fill the empty store `target`. No process may write to `directory` meanwhile."""
    path = directory / DATA_FILE
    with open(path if path.exists() else os.devnull, "rb") as file:
        salvage = _Salvage(file.fileno(), target, backup, aliases)
        salvage.copy_records()
    return Losses(
        _list_spans(salvage.lost_indexes | salvage.deletion_indexes, target.chunk_span_s),
        _list_spans(salvage.history_indexes | salvage.revision_indexes, target.chunk_span_s),
        salvage.corrupt_record_count,
        max(CommitMarker(directory).read_id() - salvage.scanner.commit_id, 0),
        salvage.scanner.has_intact_tree,
        salvage.version,
        _list_spans(salvage.lost_indexes, target.chunk_span_s),
    )


class _Salvage:
    """Scans a corrupt data file, and copies the newest usable copy of each record to `target`.

    `backup` supplies a corrupt record if it has the same one. The public sets hold the indexes of
    the chunks whose readings or undo history are lost.
    """

    def __init__(
        self, descriptor: int, target: ReadingStore, backup: ReadingStore, aliases: dict[str, str]
    ) -> None:
        self._aliases = aliases
        self._descriptor, self._target, self._backup = descriptor, target, backup
        self._candidates: dict[bytes, list[_Candidate]] = defaultdict(list)
        self._checksums: dict[bytes, bytes] = {}  # of the corrupt values
        self.scanner = PageScanner(descriptor)
        self.versions: dict[int, int] = {}  # by chunk index, from the keys that have them
        self.lost_indexes: set[int] = set()
        self.history_indexes: set[int] = set()
        self.revision_indexes: set[int] = set()  # that have lost the undo history of a post
        self.deletion_indexes: set[int] = set()  # whose lost history may have deleted readings
        self.corrupt_record_count = 0
        for value in self.scanner.scan_values():
            self._add_value(value)
        # Records in free pages that are newer than this belong to a commit whose meta page is lost.
        live_orders = [item.order for item in self._candidates[keys.METADATA_KEY] if item.is_live]
        self._live_version, self._live_stamp = max(live_orders, default=(float("inf"),) * 2)
        default = Metadata(keys.FORMAT_VERSION, target.interval_s, 0)
        self._metadata = self._read_newest(self._candidates[keys.METADATA_KEY], Metadata) or default
        chunk_keys = *self._list_keys(keys.CHUNK_PREFIX), *self._list_keys(keys.APPENDIX_PREFIX)
        chunks = (max(self._candidates[key]) for key in chunk_keys)
        self.version = int(max([self._metadata.version, *(item.order[0] for item in chunks)]))
        for index in [key for key, version in self.versions.items() if version > self.version]:
            del self.versions[index]  # its key is damaged
            self.lost_indexes.add(index)
        if not live_orders:  # any older copy of a chunk may then have readings that were removed
            self._metadata.rewrite_version = self.version + 1

    def copy_records(self) -> None:
        with self._target.open_records(is_read_only=False) as records:
            records.import_metadata(replace(self._metadata, version=self.version, request_count=0))
            for _, change in self._read_records(keys.CHANGE_PREFIX, Change):
                records.write_change(
                    migration.convert_change(change, records.metadata.legacy_version)
                )
            for _, final in self._read_records(keys.FINAL_CHANGE_PREFIX, FinalChange):
                records.write_final_change(final)
            requests = self._read_records(keys.REQUEST_PREFIX, RequestRecord)
            for key, request in sorted(requests, key=lambda item: item[1].stamp):
                records.write_request(key[1:].decode(), request)
            records.write_metadata()
        legacy_parts = defaultdict(list)
        for key, parts in self._read_records(keys.PARTS_PREFIX, migration.LegacyParts):
            legacy_parts[decode_integer(key[1:])].append(
                (parts, decode_integer(key[INDEX_KEY_SIZE:]))
            )
        revision_keys = defaultdict(list)
        for key in self._list_keys(keys.REVISION_PREFIX):
            revision_keys[decode_integer(key[1:])].append(key)
        appendix_keys = defaultdict(list)
        for key in self._list_keys(keys.APPENDIX_PREFIX):
            appendix_keys[decode_integer(key[1:])].append(key)
        content_keys = (key for prefix in keys.CONTENT_PREFIXES for key in self._list_keys(prefix))
        indexes = sorted({*self.versions, *(decode_integer(key[1:]) for key in content_keys)})
        for offset in range(0, len(indexes), MAX_CHUNKS_PER_TRANSACTION):
            with self._target.open_records(is_read_only=False) as records:
                for index in indexes[offset : offset + MAX_CHUNKS_PER_TRANSACTION]:
                    layers = self._recover_appended_layers(records, index, appendix_keys[index])
                    chunk = compute_readings(layers, records.interval_s)
                    for parts, period_s in legacy_parts[index]:
                        layers += migration.convert_parts(
                            parts, period_s, chunk, layers, records.interval_s
                        )
                    for layer in layers:
                        _register_layer(records, layer)
                    if any(layer.change_id for layer in layers):
                        self._copy_revisions(records, revision_keys[index])
                    layers = combine_layers(layers, records.interval_s)
                    records.write_chunk(index, None, chunk, layers)
                records.write_metadata()
        # Where readings are lost, their source must be able to send them again.
        intact_indexes = set(indexes) - self.lost_indexes
        for _, pulled in self._read_records(keys.PULLED_PREFIX, PulledValues):
            with self._target.open_records(is_read_only=False) as records:
                if pulled.chunk_index in intact_indexes:
                    records.write_pulled_values(pulled)
                elif content := _select_overridden_values(records, pulled):
                    records.write_pulled_values(replace(pulled, content=content))
        for _, saved in self._read_records(keys.SOURCE_PREFIX, SourceRecord):
            with self._target.open_records(is_read_only=False) as records:
                records.write_source_record(saved)

    def _copy_revisions(self, records: Records, revision_keys: list[bytes]) -> None:
        """Without their chunk's tombstones, an undo would merge deleted readings back."""
        for key in revision_keys:
            revision = self._read_record(key, Revision)
            if revision and revision.chunk_index not in self.history_indexes:
                records.write_revision(revision)
                for layer in revision.layers:
                    _register_layer(records, layer)

    def _recover_appended_layers(
        self, records: Records, index: int, appendix_keys: list[bytes]
    ) -> list[Layer]:
        """Return the layers of a chunk with its intact appendices. A missing one is a loss."""
        version = self.versions.get(index)
        bases = self._candidates[get_key(keys.CHUNK_PREFIX, index)]
        newest_base = max((item.order[0] for item in bases), default=0)
        appendices, is_current = list[Appendix](), list[bool]()
        for key in sorted(appendix_keys, key=lambda key: key[PAIR_KEY_SIZE:]):
            copies = self._candidates[key]
            if (order := copies[0].order[0]) > newest_base:  # a later base contains it
                appendices.append(self._read_newest(copies, Appendix))
                is_live = any(item.is_live for item in copies)
                is_current.append(is_live or order == version or order > self._live_version)
        if not (current := list(compress(appendices, is_current))):
            return self._recover_layers(records, index, version)
        base_version, last_version = current[-1].base_version, current[-1].content.version
        layers = self._recover_layers(records, index, base_version)
        own = [item for item in appendices if item.base_version == base_version]
        own = [item for item in own if item.content.version <= last_version]
        if len(own) <= current[-1].position or last_version < (version or 0):
            self.lost_indexes.add(index)
        return [*layers, *(layer for item in own for layer in item.list_layers())]

    def _recover_layers(self, records: Records, index: int, version: int | None) -> list[Layer]:
        """An older copy of a corrupt chunk is used unless readings were removed since."""
        is_expected = version is not None or index in self.lost_indexes
        candidates = [
            item
            for item in self._candidates[get_key(keys.CHUNK_PREFIX, index)]
            if item.is_live or item.order[0] == version or item.order[0] > self._live_version
        ]
        is_current = bool(candidates) and max(candidates).order[0] >= (version or 0)
        if is_expected and not candidates:
            copies = self._candidates[get_key(keys.CHUNK_PREFIX, index)]
            candidates = [
                item for item in copies if item.order[0] >= self._metadata.rewrite_version
            ]
        chunk = self._read_newest(candidates, Chunk)
        chunk = chunk and migration.convert_chunk(chunk)
        if not is_current and version and (saved := self._read_saved_chunk(index, version)):
            chunk, is_current = saved, True
        stored = self._read_record(get_key(keys.LAYERS_PREFIX, index), StoredLayers)
        self.lost_indexes.discard(index)
        current_version = chunk.version if chunk and is_current else -1
        is_live = bool(candidates) and max(candidates).is_live
        if (
            stored
            and chunk
            and (is_current or is_live)
            and (stored.chunk_index is None or stored.chunk_version == chunk.version)
        ):
            self.lost_indexes.update(() if is_current else [index])
            return records.decode_layers(stored, chunk)
        layers = []
        if stored:
            entries = [entry for entry in stored.layers if entry.content_index is not None]
            decoded = records.decode_layers(replace(stored, layers=entries), None, version)
            stored_version = stored.chunk_version or self._metadata.rewrite_version
            is_complete = entries == stored.layers and not any(x.is_relative for x in entries)
            if is_complete and current_version <= stored_version:
                return decoded
            decoded = select_layers(
                decoded, lambda block, _: dict.fromkeys(block.values, np.array(True))
            )
            layers = [each for item in decoded if (each := _finalize_unknown_change(records, item))]
            self.history_indexes.add(index)
        if (is_expected or stored) and not is_current:
            self.lost_indexes.add(index)
        if index in self.history_indexes and self._lacks_saved_readings(index, chunk):
            self.deletion_indexes.add(index)
        return [Layer("", chunk), *layers] if chunk else layers

    def _read_saved_chunk(self, index: int, version: int) -> Chunk | None:
        """Return the backup's chunk if it is the lost one. A restore changes versions."""
        with self._backup.open_records() as backup:
            if not (saved := backup.read_chunk(index)):
                return None
        chunk = replace(saved, version=version)
        if checksum := self._checksums.get(get_key(keys.CHUNK_PREFIX, index)):
            return chunk if compute_checksum(msgpack.encode(chunk)) == checksum else None
        return chunk if saved.version == version else None

    def _lacks_saved_readings(self, index: int, chunk: Chunk | None) -> bool:
        with self._backup.open_records() as backup:
            saved = backup.read_chunk(index)
        chunks = (each and rename_detectors(each, self._aliases) for each in (chunk, saved))
        return bool(count_differences(*chunks).added)

    def _add_value(self, value: ScannedValue) -> None:
        key, prefix = value.key, value.key[:1]
        saved = self._read_saved_payload(value) if value.payload is None and value.is_live else b""
        payload = value.payload or saved
        if payload and not (prefix == keys.VERSION_PREFIX and len(payload) == CHECKSUM_SIZE):
            if identity := self._identify_record(key, payload):
                candidate = _Candidate(
                    identity[1], value.is_live, value.offset, len(payload), saved
                )
                self._candidates[identity[0]].append(candidate)
        elif not value.is_live:
            return
        elif (prefix, len(key)) == (keys.VERSION_PREFIX, PAIR_KEY_SIZE):
            index = decode_integer(key[INDEX_KEY_SIZE:])
            self.versions[index] = max(self.versions.get(index, 0), decode_integer(key[1:]))
        elif (prefix, len(key)) == (keys.CHUNK_PREFIX, INDEX_KEY_SIZE):
            self.lost_indexes.add(decode_integer(key[1:]))
        elif prefix in keys.CONTENT_PREFIXES and len(key) in (INDEX_KEY_SIZE, PAIR_KEY_SIZE):
            self.history_indexes.add(decode_integer(key[1:]))
        elif prefix == keys.REVISION_PREFIX and len(key) > INDEX_KEY_SIZE:
            self.revision_indexes.add(decode_integer(key[1:]))
        elif key[1:2].isalnum():  # unlike the keys of LMDB's free list
            self.corrupt_record_count += value.payload is None and b"\0" not in key

    def _read_saved_payload(self, value: ScannedValue) -> bytes:
        """Return the backup's copy of a corrupt `value`, or b"" if its checksum is another."""
        with self._backup.open_records() as backup:
            data = bytes(backup.transaction.get(value.key) or b"")
        if data[:CHECKSUM_SIZE] == value.checksum:
            return data[CHECKSUM_SIZE:]
        if any(value.checksum):  # a zeroed page is no evidence
            self._checksums[value.key] = value.checksum
        return b""

    def _identify_record(
        self, key: bytes, payload: bytes
    ) -> tuple[bytes, tuple[float, ...]] | None:
        """Return the record's right key, and its order among its copies."""
        record, interval_s = None, self._target.interval_s
        for record_type in (*_RECORD_TYPES, RequestRecord):
            with suppress(DecodeError):
                record = msgpack.decode(payload, type=record_type)
                break
        match record:
            case Chunk():
                index = record.get_first_timestamp() // self._target.chunk_span_s
                return get_key(keys.CHUNK_PREFIX, index), (record.version,)
            case Appendix():
                return record.get_key(), (record.content.version,)
            case StoredLayers(chunk_index=int(index)):
                return get_key(keys.LAYERS_PREFIX, index), (record.stamp,)
            case StoredLayers() if len(key) == INDEX_KEY_SIZE:
                return keys.LAYERS_PREFIX + key[1:], (0,)
            case Revision() | PulledValues() | SourceRecord():
                return record.get_key(), (record.stamp,)
            case Change():
                order = record.stamp, record.updated_at
                return keys.CHANGE_PREFIX + record.change_id.encode(), order
            case FinalChange():
                return keys.FINAL_CHANGE_PREFIX + record.change_id.encode(), (0,)
            case Metadata():
                return keys.METADATA_KEY, (record.version, record.stamp)
            case migration.LegacyParts() if len(key) == PAIR_KEY_SIZE:
                index = record.content.get_first_timestamp() // self._target.chunk_span_s
                if (period_s := decode_integer(key[INDEX_KEY_SIZE:])) > 0 == interval_s % period_s:
                    return get_key(keys.PARTS_PREFIX, index, period_s), (0, record.updated_at)
            case RequestRecord() if key[1:] and key[1:].isascii():
                return keys.REQUEST_PREFIX + key[1:], (record.stamp,)
        return None

    def _list_keys(self, prefix: bytes) -> list[bytes]:
        return [key for key, copies in self._candidates.items() if key[:1] == prefix and copies]

    def _read_records(self, prefix: bytes, record_type: type) -> Iterator[tuple[bytes, Any]]:
        for key in self._list_keys(prefix):
            if record := self._read_record(key, record_type):
                yield key, record

    def _read_record(self, key: bytes, record_type: type) -> Any:
        copies = self._candidates[key]
        current = [item for item in copies if item.is_live or item.order[0] > self._live_stamp]
        return self._read_newest(current, record_type)

    def _read_newest(self, candidates: list[_Candidate], record_type: type) -> Any:
        if not candidates:
            return None
        *_, offset, size, payload = max(candidates)
        return msgpack.decode(payload or os.pread(self._descriptor, size, offset), type=record_type)


def _select_overridden_values(records: Records, pulled: PulledValues) -> Chunk | None:
    """Return the source's values for the readings that were corrected, deleted or undone."""
    block = decode_chunk(pulled.content)
    is_overridden = np.zeros_like(find_readings(block))
    for layer in ChunkWrite(records, pulled.chunk_index, {}).read_all_layers():
        change = records.read_change(layer.change_id) if layer.change_id else None
        is_correction = change and not change.description.startswith(SOURCE_DESCRIPTION_PREFIX)
        if layer.period_s == WHOLE_INTERVALS:
            cells = decode_chunk(layer.content).align_cells(block, records.interval_s)
            for values in cells.values.values():
                is_overridden |= (
                    ~np.isnan(values) if is_correction or layer.is_undone else values == TOMBSTONE
                )
    return encode_chunk(block.select_cells(dict.fromkeys(block.values, is_overridden)))


def _finalize_unknown_change(records: Records, layer: Layer) -> Layer | None:
    """Give `layer` the state of its change. Without that record, it is final, or None if undone."""
    if change := records.read_change(layer.change_id):
        return replace(layer, is_undone=change.is_undone)
    if (records.read_final_change(layer.change_id) or layer).is_undone:
        return None
    return replace(layer, change_id="", is_undone=False)


def _register_layer(records: Records, layer: Layer) -> None:
    """Make the metadata and the layer's change cover it. A lost change is listed as a post."""
    stamp, content = find_newest_stamp(layer.content), layer.content
    records.metadata.stamp = max(records.metadata.stamp, stamp)
    if layer.change_id not in ("", REVISIONS_ID):
        start, end = content.get_first_timestamp(), content.get_last_timestamp() + 1
        change = records.read_change(layer.change_id) or Change(
            change_id=layer.change_id,
            kind="post",
            description=LOST_CHANGE_DESCRIPTION,
            created_at=stamp / 1e9,
            updated_at=stamp / 1e9,
            start=start,
            end=end,
            is_undone=layer.is_undone,
        )
        records.write_change(
            replace(change, start=min(change.start, start), end=max(change.end, end))
        )


def _list_spans(indexes: Iterable[int], span_s: int) -> list[tuple[int, int]]:
    spans: list[tuple[int, int]] = []
    for start in sorted(index * span_s for index in indexes if 0 <= index * span_s < MAX_TIMESTAMP):
        first = spans.pop()[0] if spans and spans[-1][1] == start else start
        spans.append((first, start + span_s))
    return spans

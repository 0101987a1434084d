"""Checksums of stored values."""

from pathlib import Path

import xxhash

from splitcast.errors import CorruptStoreError

CHECKSUM_SIZE = 8


def compute_checksum(payload: bytes | memoryview) -> bytes:
    return xxhash.xxh3_64_digest(payload)


def add_checksum(payload: bytes) -> bytes:
    return compute_checksum(payload) + payload


def verify_checksum(value: bytes | memoryview, directory: Path) -> memoryview:
    payload = memoryview(value)[CHECKSUM_SIZE:]
    if compute_checksum(payload) != value[:CHECKSUM_SIZE]:
        raise CorruptStoreError(f"store {directory} is corrupt: checksum mismatch")
    return payload

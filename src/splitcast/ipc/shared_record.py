"""A byte string in shared memory. Its one writer never waits for a reader, and never wakes one.

The writer fills the slot that is not current, and then advances the version. A writer that stops at
any point thus leaves the previous record intact. A reader takes no lock: a checksum, seeded
with the version, rejects a slot that was being overwritten, on any memory model.
"""

import mmap
import os
import struct

from xxhash import xxh3_64_intdigest

from splitcast.system.memory_file import create_memory_file

# These are sizes of address space. Only the written pages use memory.
SLOT_BYTES = 1 << 20
HEAP_BYTES = 256 << 20
VERSION_BYTES = 8
HEAP_OFFSET = VERSION_BYTES + 2 * SLOT_BYTES
_SLOT_HEADER = struct.Struct("QQ")  # the record's length and checksum


class SharedRecord:
    def __init__(self, descriptor: int | None = None) -> None:
        """Create an empty record, or map the one that another process has passed."""
        if descriptor is None:
            descriptor = create_memory_file("splitcast", HEAP_OFFSET + HEAP_BYTES)
            os.set_inheritable(descriptor, True)
        self.descriptor = descriptor
        self._memory = mmap.mmap(descriptor, 0)
        self.version = memoryview(self._memory)[:VERSION_BYTES].cast("Q")  # 0 while it is empty
        self.heap = memoryview(self._memory)[HEAP_OFFSET:]  # for `shared_parts`

    def write_record(self, data: bytes) -> None:
        assert len(data) <= SLOT_BYTES - _SLOT_HEADER.size
        version = self.version[0] + 1
        offset = VERSION_BYTES + version % 2 * SLOT_BYTES
        slot = _SLOT_HEADER.pack(len(data), xxh3_64_intdigest(data, version)) + data
        self._memory[offset : offset + len(slot)] = slot
        self.version[0] = version

    def read_record(self, version: int) -> bytes | None:
        """Return the record of `version`, or None if it has been overwritten."""
        offset = VERSION_BYTES + version % 2 * SLOT_BYTES
        length, checksum = _SLOT_HEADER.unpack_from(self._memory, offset)
        if length > SLOT_BYTES:
            return None
        offset += _SLOT_HEADER.size
        data = self._memory[offset : offset + length]
        return data if xxh3_64_intdigest(data, version) == checksum else None

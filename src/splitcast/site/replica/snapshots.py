"""The transfer of a replica's stores to one that the log cannot bring up to date."""

import asyncio
import os
import secrets
import shutil
from pathlib import Path

from msgspec import msgpack

from splitcast.site.replica.link import Link
from splitcast.site.replica.stores import ReplicaStores, Snapshot, SnapshotHeader, StoreAccess
from splitcast.storage.environment import DATA_FILE

BLOCK_SIZE = 1 << 18
BLOCK_TIMEOUT_S = 30.0
KEEPALIVE_PERIOD_S = 5.0  # of the empty frames that precede the header, while the sender copies


async def send_snapshot(link: Link, header: SnapshotHeader, stores: ReplicaStores) -> int:
    """Return the number of bytes sent."""
    directory = stores.transfer_directory / secrets.token_hex(8)
    copy = asyncio.create_task(
        asyncio.to_thread(stores.call_worker, StoreAccess.copy_readings, directory)
    )
    try:
        while not (await asyncio.wait([copy], timeout=KEEPALIVE_PERIOD_S))[0]:
            link.write_frame(b"")
        copy.result()
        byte_count = link.write_frame(msgpack.encode(header))
        with (directory / DATA_FILE).open("rb") as file:
            while block := await asyncio.to_thread(file.read, BLOCK_SIZE):
                byte_count += link.write_frame(block)
                await link.wait_until_writable()
        return byte_count + link.write_frame(b"")
    finally:
        await asyncio.gather(copy, return_exceptions=True)
        await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)


async def receive_snapshot(link: Link, path: Path) -> Snapshot:
    """Write the reading store durably to `path`."""
    while not (frame := await asyncio.wait_for(link.read_frame(), BLOCK_TIMEOUT_S)):
        pass
    header = msgpack.decode(frame, type=SnapshotHeader)
    await asyncio.to_thread(path.parent.mkdir, mode=0o700, exist_ok=True)
    with await asyncio.to_thread(open, path, "wb", buffering=BLOCK_SIZE) as file:
        while block := await asyncio.wait_for(link.read_frame(), BLOCK_TIMEOUT_S):
            await asyncio.to_thread(file.write, block)
        await asyncio.to_thread(file.flush)
        await asyncio.to_thread(os.fsync, file.fileno())
    return Snapshot(header, path)

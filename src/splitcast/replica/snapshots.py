"""The transfer of a replica's stores to one that the log cannot bring up to date."""

import asyncio
import logging
import os
import secrets
import shutil
from pathlib import Path

from msgspec import Struct, msgpack

from splitcast.errors import CorruptStoreError, SplitcastError, StorageError
from splitcast.ipc.channel import Channel
from splitcast.replica.link import LINK_ERRORS, ReplicaLink
from splitcast.replica.links import ReplicaLinks
from splitcast.replica.stores import SNAPSHOT_FILES, TRANSFER_DIRECTORY, StoreAccess
from splitcast.replication.applier import StoreSnapshot
from splitcast.replication.core import ReplicaCore
from splitcast.replication.follower import Follower
from splitcast.replication.log import Base
from splitcast.system.clocks import read_monotonic

BLOCK_SIZE = 1 << 18
BLOCK_TIMEOUT_S = 30.0
KEEPALIVE_PERIOD_S = 5.0  # of the empty frames that precede the offer, while the sender copies

logger = logging.getLogger(__name__)


class _Offer(Struct, frozen=True):
    """Unless it has an error, each of SNAPSHOT_FILES follows, in frames up to an empty one."""

    base: Base = Base()
    error: str | None = None


class SnapshotTransfer:
    """Sends and receives snapshots in the server, and owns the directory of their files."""

    def __init__(
        self, state_directory: Path, core: ReplicaCore, links: ReplicaLinks, channel: Channel
    ) -> None:
        self.failure: tuple[float, str] | None = None  # the last one's time and cause
        self._directory = state_directory / TRANSFER_DIRECTORY
        self._core = core
        self._links = links
        self._channel = channel
        self._received_name = ""
        shutil.rmtree(self._directory, ignore_errors=True)
        links.services["snapshot"] = self._serve_snapshot

    async def fetch_snapshot(self, follower: Follower) -> StoreSnapshot:
        """Store it in the transfer directory, in place of the last one."""
        if self._received_name:
            await self._delete_snapshot(self._received_name)
        name = self._received_name = secrets.token_hex(8)
        try:
            link = await self._links.open_snapshot_link(follower.leader)
            try:
                base = await _receive_snapshot(link, self._directory / name)
            finally:
                link.abort()
        except (*LINK_ERRORS, StorageError) as error:
            await self._delete_snapshot(name)
            raise StorageError(self._record_failure(error)) from error
        self.failure = None
        return StoreSnapshot(name, base, follower)

    async def _serve_snapshot(self, link: ReplicaLink) -> None:
        link.set_delivery_timeout(BLOCK_TIMEOUT_S)
        name = secrets.token_hex(8)
        creation = asyncio.ensure_future(self._create_snapshot(name))
        try:
            while not (await asyncio.wait([creation], timeout=KEEPALIVE_PERIOD_S))[0]:
                link.write_frame(b"")
            link.write_frame(msgpack.encode(offer := creation.result()))
            for file_name in () if offer.error else SNAPSHOT_FILES:
                with (self._directory / name / file_name).open("rb") as file:
                    while block := await asyncio.to_thread(file.read, BLOCK_SIZE):
                        self._links.bytes_sent += link.write_frame(block)
                        await link.wait_until_writable()
                link.write_frame(b"")
        finally:
            await asyncio.wait([creation])
            await self._delete_snapshot(name)

    async def _create_snapshot(self, name: str) -> _Offer:
        applier, node = self._core.applier, self._core.node
        if applier.applied_index is None or applier.is_corrupt or not node.leader:
            return _Offer(error=f"replica {node.name} has no valid stores, or is not the trainer")
        try:
            call = self._channel.start_call(
                StoreAccess.create_snapshot, name, applier.applied_index
            )
            index = await call
        except (SplitcastError, OSError) as error:
            applier.is_corrupt |= isinstance(error, CorruptStoreError)
            return _Offer(error=self._record_failure(error))
        if not (node.leader and node.log.get_position(index)):
            return _Offer(error=f"the log of replica {node.name} has changed during the copy")
        return _Offer(node.log.build_base(index))

    async def _delete_snapshot(self, name: str) -> None:
        await asyncio.to_thread(shutil.rmtree, self._directory / name, ignore_errors=True)

    def _record_failure(self, error: Exception) -> str:
        logger.warning("snapshot transfer failed", extra={"cause": repr(error)})
        self.failure = read_monotonic(), str(error) or type(error).__name__
        return self.failure[1]


async def _receive_snapshot(link: ReplicaLink, directory: Path) -> Base:
    while not (frame := await asyncio.wait_for(link.read_frame(), BLOCK_TIMEOUT_S)):
        pass
    offer = msgpack.decode(frame, type=_Offer)
    if offer.error:
        raise StorageError(offer.error)
    for path in (directory / name for name in SNAPSHOT_FILES):
        await asyncio.to_thread(path.parent.mkdir, mode=0o700, parents=True, exist_ok=True)
        with await asyncio.to_thread(open, path, "wb", buffering=BLOCK_SIZE) as file:
            while block := await asyncio.wait_for(link.read_frame(), BLOCK_TIMEOUT_S):
                await asyncio.to_thread(file.write, block)
            await asyncio.to_thread(file.flush)
            await asyncio.to_thread(os.fsync, file.fileno())
    return offer.base

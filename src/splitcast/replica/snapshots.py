"""The transfer of a replica's stores to one that the log cannot bring up to date.

The receiver sends a `_Request`. The sender answers with an `_Offer`, the header, and the patches of
`record_transfer.py`. The header and the patches each end with an empty frame.
"""

import asyncio
import logging
import os
import shutil
import signal
import socket
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from msgspec import Struct, msgpack

from splitcast.errors import CorruptStoreError, SplitcastError, StorageError
from splitcast.ipc.channel import Channel
from splitcast.release import pin_release, spawn_module
from splitcast.replica import record_transfer
from splitcast.replica.link import LINK_ERRORS, ReplicaLink
from splitcast.replica.links import ReplicaLinks
from splitcast.replica.record_transfer import CORRUPTION_STATUS, LENGTH_SIZE
from splitcast.replica.stores import HEADER_FILE, TRANSFER_DIRECTORY, StoreAccess
from splitcast.replication.applier import StoreSnapshot
from splitcast.replication.core import ReplicaCore
from splitcast.replication.follower import Follower
from splitcast.replication.log import Base
from splitcast.system.clocks import read_monotonic
from splitcast.system.files import PRIVATE_MODE, replace_file
from splitcast.system.memory_file import create_memory_file

BLOCK_SIZE = 1 << 18
BLOCK_TIMEOUT_S = 30.0
KEEPALIVE_PERIOD_S = 5.0  # of the empty frames that precede the offer
EXIT_POLL_PERIOD_S = 0.02
MIN_FREE_BYTES = 32 << 20
SNAPSHOT_NAME = "received"  # of the one snapshot in the transfer directory

logger = logging.getLogger(__name__)


class _Request(Struct, frozen=True):
    ranges: bytes  # the first message of the receiving process
    is_resumed: bool  # otherwise the sender first verifies its stores


class _Offer(Struct, frozen=True):
    base: Base = Base()
    error: str | None = None


class _TransferProcess:
    """A child that runs `record_transfer`, so that a transfer delays neither server nor worker."""

    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    def __init__(self, child_end: socket.socket, role: str, paths: tuple[Path, ...]) -> None:
        pin_release()  # which a site has done at its start
        self._error_descriptor = create_memory_file("splitcast-transfer-error")
        descriptors = child_end.fileno(), self._error_descriptor
        for descriptor in descriptors:
            os.set_inheritable(descriptor, True)
        arguments = role, *map(str, (*descriptors, *paths))
        self._pid = spawn_module(record_transfer.__name__, arguments, [signal.SIGIO, signal.SIGINT])
        os.set_inheritable(self._error_descriptor, False)
        self._status: int | None = None

    async def read_message(self) -> bytes:
        """Return it with its length, or b"" once the process has ended without an error."""
        try:
            prefix = await self.reader.readexactly(LENGTH_SIZE)
            return prefix + await self.reader.readexactly(int.from_bytes(prefix))
        except (asyncio.IncompleteReadError, OSError):
            await self.require_success()
            return b""

    async def write_data(self, data: bytes) -> None:
        try:
            self.writer.write(data)
            await self.writer.drain()
        except (OSError, RuntimeError):  # uvloop raises the latter for a closed transport
            await self.require_success()

    async def require_success(self) -> None:
        if status := await self.wait_for_exit():
            cause = os.pread(self._error_descriptor, 4096, 0).decode(errors="replace")
            error_type = CorruptStoreError if status == CORRUPTION_STATUS else StorageError
            raise error_type(cause or f"the transferring process ended with status {status}")

    async def wait_for_exit(self) -> int:
        while self._status is None:
            pid, wait_status = os.waitpid(self._pid, os.WNOHANG)
            if pid:
                self._status = os.waitstatus_to_exitcode(wait_status)
            else:
                await asyncio.sleep(EXIT_POLL_PERIOD_S)
        return self._status

    async def close(self) -> None:
        """A receiver gets time to commit the records that have arrived."""
        self.writer.close()
        with suppress(TimeoutError):
            await asyncio.wait_for(self.wait_for_exit(), BLOCK_TIMEOUT_S)
        if self._status is None:
            os.kill(self._pid, signal.SIGKILL)
            await self.wait_for_exit()
        os.close(self._error_descriptor)


@asynccontextmanager
async def _start_process(role: str, *paths: Path) -> AsyncIterator[_TransferProcess]:
    own_end, child_end = socket.socketpair()
    with child_end:
        process = _TransferProcess(child_end, role, paths)
    process.reader, process.writer = await asyncio.open_unix_connection(sock=own_end)
    try:
        yield process
    finally:
        await process.close()


class SnapshotTransfer:
    """Sends and receives snapshots in the server, and owns the directory of the received one.

    That stays after a failure, so that the next transfer needs only what it lacks.
    """

    def __init__(
        self, state_directory: Path, core: ReplicaCore, links: ReplicaLinks, channel: Channel
    ) -> None:
        self.failure: tuple[float, str] | None = None  # the last one's time and cause
        self.has_files = False  # a transfer may have left some
        self._directory = state_directory / TRANSFER_DIRECTORY / SNAPSHOT_NAME
        self._store_directory = state_directory / "readings"
        self._core = core
        self._links = links
        self._channel = channel
        self._files_lock = asyncio.Lock()
        self._has_unreadable_store = False  # so a copy does not begin with its records
        self._is_resumed = False  # a sender has verified its stores for the present copy
        shutil.rmtree(self._directory.parent, ignore_errors=True)
        links.services["snapshot"] = self._serve_snapshot

    async def fetch_snapshot(self, follower: Follower) -> StoreSnapshot:
        async with self._files_lock:
            self.has_files = True
            try:
                base = await self._receive_snapshot(follower.leader)
            except (*LINK_ERRORS, StorageError) as error:
                if isinstance(error, CorruptStoreError) or await self._is_disk_full():
                    await self._delete_files()
                raise StorageError(self._record_failure(error)) from error
        self.failure = None
        return StoreSnapshot(SNAPSHOT_NAME, base, follower)

    def discard_snapshot(self) -> None:
        async def delete_files() -> None:
            async with self._files_lock:
                await self._delete_files()

        self.has_files = False
        self._links.start_task(delete_files())

    async def _receive_snapshot(self, leader: str) -> Base:
        is_new = not await asyncio.to_thread(self._directory.exists)
        self._is_resumed &= not is_new
        await asyncio.to_thread(self._directory.mkdir, mode=0o700, parents=True, exist_ok=True)
        seed = [self._store_directory] * (is_new and not self._has_unreadable_store)
        async with _start_process("receive", self._directory / "readings", *seed) as process:
            self._has_unreadable_store = bool(seed)  # if reading it ends the process
            request = _Request(await process.read_message(), self._is_resumed)
            self._has_unreadable_store = False
            link = await self._links.open_snapshot_link(leader)
            try:
                link.set_delivery_timeout(BLOCK_TIMEOUT_S)
                link.write_frame(msgpack.encode(request))
                while not (frame := await asyncio.wait_for(link.read_frame(), BLOCK_TIMEOUT_S)):
                    pass
                if (offer := msgpack.decode(frame, type=_Offer)).error:
                    raise StorageError(offer.error)
                self._is_resumed = True
                header = [block async for block in _read_blocks(link)]
                await asyncio.to_thread(
                    replace_file, self._directory / HEADER_FILE, header, PRIVATE_MODE
                )
                async for block in _read_blocks(link):
                    await process.write_data(block)
            finally:
                link.abort()
            process.writer.close()
            await process.require_success()
        return offer.base

    async def _serve_snapshot(self, link: ReplicaLink) -> None:
        link.set_delivery_timeout(BLOCK_TIMEOUT_S)
        link.lower_priority()
        request = await asyncio.wait_for(link.read_record(_Request), BLOCK_TIMEOUT_S)
        async with _start_process("send", self._store_directory) as process:
            creation = asyncio.ensure_future(self._create_offer(request, process))
            try:
                while not (await asyncio.wait([creation], timeout=KEEPALIVE_PERIOD_S))[0]:
                    link.write_frame(b"")
            finally:
                await asyncio.wait([creation])
            offer, header = creation.result()
            link.write_frame(msgpack.encode(offer))
            if offer.error:
                return
            await self._write_blocks(link, header)
            link.write_frame(b"")
            try:
                while message := await process.read_message():
                    await self._write_blocks(link, message)
            except StorageError as error:
                self._record_sender_failure(error)
            link.write_frame(b"")

    async def _create_offer(
        self, request: _Request, process: _TransferProcess
    ) -> tuple[_Offer, bytes]:
        """The process begins its transaction after the header, so it has all that one says."""
        applier, node = self._core.applier, self._core.node
        try:
            if applier.applied_index is not None and not (applier.is_corrupt or request.is_resumed):
                await self._channel.start_call(StoreAccess.verify_stores)
            if applier.applied_index is None or applier.is_corrupt or not node.leader:
                error = f"replica {node.name} has no valid stores, or is not the trainer"
                return _Offer(error=error), b""
            call = self._channel.start_call(
                StoreAccess.build_snapshot_header, applier.applied_index
            )
            index, header = await call
            await process.write_data(request.ranges)
            await process.read_message()
        except (SplitcastError, OSError) as failure:
            return _Offer(error=self._record_sender_failure(failure)), b""
        if not (node.leader and node.log.get_position(index)):
            return _Offer(error=f"the log of replica {node.name} has changed meanwhile"), b""
        return _Offer(node.log.build_base(index)), header

    async def _write_blocks(self, link: ReplicaLink, data: bytes) -> None:
        for offset in range(0, len(data), BLOCK_SIZE):
            self._links.bytes_sent += link.write_frame(data[offset : offset + BLOCK_SIZE])
            await link.wait_until_writable()

    async def _is_disk_full(self) -> bool:
        """A copy that does not fit must not keep the space that the log needs."""
        usage = await asyncio.to_thread(shutil.disk_usage, self._store_directory.parent)
        return usage.free < MIN_FREE_BYTES

    async def _delete_files(self) -> None:
        await asyncio.to_thread(shutil.rmtree, self._directory, ignore_errors=True)

    def _record_sender_failure(self, error: Exception) -> str:
        self._core.applier.is_corrupt |= isinstance(error, CorruptStoreError)
        return self._record_failure(error)

    def _record_failure(self, error: Exception) -> str:
        logger.warning("snapshot transfer failed", extra={"cause": repr(error)})
        self.failure = read_monotonic(), str(error) or type(error).__name__
        return self.failure[1]


async def _read_blocks(link: ReplicaLink) -> AsyncIterator[bytes]:
    while block := await asyncio.wait_for(link.read_frame(), BLOCK_TIMEOUT_S):
        yield block

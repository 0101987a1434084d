"""An extra server process: it answers forecasts itself, and passes the rest to the main server.

It reads the same shared record as the main server, with the leases of a replica. It learns of a
change of the tokens by SIGIO, from the kernel or from the main server, and then holds its requests
until it has the main server's state. So it never accepts a token that another process refuses.
A changed manifest follows in the background, since unpickling a hub's takes 0.1 s.
"""

import asyncio
import os
import signal
import socket
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from math import inf
from pathlib import Path

from splitcast.errors import AbandonedRequestError, WorkerUnavailableError
from splitcast.http.endpoint import Endpoint
from splitcast.http.request_parser import Request
from splitcast.http.server_table import ServerTable
from splitcast.ipc.channel import Channel
from splitcast.ipc.shared_publication import Leases, PublicationReader, ServedForecast
from splitcast.ipc.shared_record import SharedRecord
from splitcast.region.manifest import Manifest
from splitcast.server.api_server import ApiServer
from splitcast.server.configuration_watcher import ConfigurationWatcher
from splitcast.server.poll_pacer import PollPacer
from splitcast.server.server_interfaces import (
    ExtraServerArguments,
    ExtraServerInterface,
    MainServerInterface,
    ServingState,
)
from splitcast.server.site_endpoints import ServerUsage
from splitcast.settings.routes import read_routes
from splitcast.settings.site_configuration import PICKLERS, SiteConfiguration, read_local_manifest
from splitcast.system.clocks import read_monotonic

LEASE_POLL_PERIOD_S = 0.001  # only while requests wait
DRAIN_PERIOD_S = 1.0
PROBLEM_TIMEOUT_S, PROBLEM_TTL_S = 0.25, 1.0  # of the main server's answer
_NO_REPLICAS = Leases(inf, -inf, inf, -inf)


class LeaseWaiter:
    """Polls for a lease on behalf of all requests that wait for it."""

    def __init__(self, get_lease: Callable[[], tuple[float, float]]) -> None:
        """`get_lease` returns the lease's expiry, and until when requests may wait."""
        self._get_lease = get_lease
        self._task: asyncio.Task[None] | None = None

    def wait_for_lease(self) -> asyncio.Future[None] | None:
        if read_monotonic() >= self._get_lease()[1]:
            return None
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._poll_lease())
        return self._task

    async def _poll_lease(self) -> None:
        while (lease := self._get_lease())[0] <= read_monotonic() < lease[1]:
            await asyncio.sleep(LEASE_POLL_PERIOD_S)


class ExtraBackend:
    """The `ServingBackend` of an extra server."""

    def __init__(
        self,
        channel: Channel,
        client_sender: socket.socket,
        directory: Path,
        state: ServingState,
        manifest: Manifest,
    ) -> None:
        self._channel, self._client_sender, self._directory = channel, client_sender, directory
        self._problem_messages: list[str] = []
        self._problem_task: asyncio.Task[None] | None = None
        self._problem_expiry = -inf  # of `_problem_messages`
        self._read_waiter = LeaseWaiter(lambda: self._get_leases()[:2])
        self._access_waiter = LeaseWaiter(lambda: self._get_leases()[2:])
        self._record_path = ""
        self.apply_state(state, manifest)

    def apply_state(self, state: ServingState, manifest: Manifest) -> None:
        """The configuration has no peers, and only the documents that this process reads."""
        self.state = state
        self.configuration = SiteConfiguration(
            self._directory, state.settings, manifest, {}, documents={read_routes: state.routes}
        )
        if state.record_path != self._record_path:
            self._record_path = state.record_path
            self._reader = PublicationReader(SharedRecord(os.open(state.record_path, os.O_RDWR)))

    def get_forecast(self) -> ServedForecast | None:
        return self._reader.get_forecast()

    def wait_for_forecast(self) -> asyncio.Future[None] | None:
        """Without a lease to wait for, a request waits for the cause that its 503 will name."""
        if future := self._read_waiter.wait_for_lease():
            return future
        if self._problem_task is None and read_monotonic() >= self._problem_expiry:
            self._problem_task = asyncio.create_task(self._fetch_problem_messages())
        return self._problem_task

    def has_current_access(self) -> bool:
        return self._get_leases().access_expiry > read_monotonic()

    def wait_for_access(self) -> asyncio.Future[None] | None:
        return self._access_waiter.wait_for_lease()

    def has_replicas(self) -> bool:
        return True  # the main server accepts posts too

    def list_problem_messages(self) -> list[str]:
        return self._problem_messages

    def forward_request(self, request: Request) -> asyncio.Future[bytes]:
        """The main server gets the socket of a change, to see whether its client still waits."""
        wait_start_time = None
        if request.get_client:
            try:
                if (client := request.get_client()) is None:
                    raise AbandonedRequestError
                socket.send_fds(self._client_sender, [b"c"], [client.descriptor])
            except (AbandonedRequestError, OSError) as error:
                failure: asyncio.Future[bytes] = self._channel.loop.create_future()
                is_os_error = isinstance(error, OSError)
                failure.set_exception(WorkerUnavailableError() if is_os_error else error)
                return failure
            wait_start_time = client.wait_start_time
        return self._channel.start_call(
            MainServerInterface.answer_request, request, wait_start_time
        )

    async def _fetch_problem_messages(self) -> None:
        call = self._channel.start_call(MainServerInterface.list_problem_messages)
        await asyncio.wait([call], timeout=PROBLEM_TIMEOUT_S)
        self._problem_messages = call.result() if call.done() and not call.exception() else []
        self._problem_task, self._problem_expiry = None, read_monotonic() + PROBLEM_TTL_S

    def _get_leases(self) -> Leases:
        self._reader.read_changes()
        return self._reader.head.leases or _NO_REPLICAS


class ExtraServer(ExtraServerInterface):
    """Runs the API of an extra server, and is the target of the main server's calls."""

    def __init__(self, arguments: ExtraServerArguments, endpoints: Sequence[Endpoint]) -> None:
        """`endpoints` are those of the worker."""
        self._arguments, self._endpoints = arguments, endpoints
        self._channel = Channel(asyncio.get_running_loop())
        self._api: ApiServer | None = None
        self._hold: asyncio.Future[None] | None = None
        self._drain_timer: asyncio.Handle | None = None
        self._manifest_number = -1  # of `_manifest`
        self._manifest_lock, self._manifest_changed = asyncio.Lock(), asyncio.Event()

    async def run_server(self) -> None:
        """Run until the main server kills this process."""
        arguments, channel = self._arguments, self._channel
        # The main server's SIGIO must reach this thread before it answers another request.
        block_signal = partial(signal.pthread_sigmask, signal.SIG_BLOCK, [signal.SIGIO])
        channel.loop.set_default_executor(ThreadPoolExecutor(initializer=block_signal))
        watcher = ConfigurationWatcher(self._hold_requests)
        with watcher.watch_files(Path(arguments.directory)):
            connection = socket.socket(fileno=arguments.channel_descriptor)
            await channel.loop.create_unix_connection(lambda: channel, sock=connection)
            backend, api = await self._start_api()
            await asyncio.gather(
                self._follow_state(watcher, backend, api), self._follow_manifest(backend, api)
            )

    def get_usage(self) -> ServerUsage:
        assert self._api is not None
        return ServerUsage(self._api.counters, time.process_time())

    def shed_connections(self, count: int) -> None:
        assert self._api is not None
        self._api.limiter.shed_connections(count)

    def set_retiring(self, is_retiring: bool) -> None:
        self._listener.set_accepting(not is_retiring)
        if self._drain_timer:
            self._drain_timer.cancel()
        self._drain_timer = self._channel.loop.call_soon(self._drain) if is_retiring else None

    async def _follow_state(
        self, watcher: ConfigurationWatcher, backend: ExtraBackend, api: ApiServer
    ) -> None:
        while True:
            release_requests = await watcher.wait_for_change(None)
            number = backend.state.number
            if state := await self._channel.start_call(MainServerInterface.fetch_state, number):
                if state.parameters != self._manifest.parameters:  # they have the values' units
                    await self._load_manifest(state.manifest_number)
                backend.apply_state(state, self._manifest)
                api.reload()
                api.set_certificate(state.certificate)
                if state.manifest_number > self._manifest_number:
                    self._manifest_changed.set()
            release_requests()

    async def _follow_manifest(self, backend: ExtraBackend, api: ApiServer) -> None:
        while await self._manifest_changed.wait():
            self._manifest_changed.clear()
            await self._load_manifest(backend.state.manifest_number)
            backend.apply_state(backend.state, self._manifest)
            api.reload()

    async def _load_manifest(self, min_number: int) -> None:
        async with self._manifest_lock:
            if self._manifest_number < min_number:
                number, data = await self._channel.start_call(MainServerInterface.fetch_manifest)
                decode_value = partial(PICKLERS[read_local_manifest].decode_value, data)
                self._manifest: Manifest = (
                    await asyncio.to_thread(decode_value, True) if self._api else decode_value()
                )
                self._manifest_number = number

    async def _start_api(self) -> tuple[ExtraBackend, ApiServer]:
        arguments, channel = self._arguments, self._channel
        state = await channel.start_call(MainServerInterface.fetch_state, -1)
        await self._load_manifest(state.manifest_number)
        client_sender = socket.socket(fileno=arguments.clients_descriptor)
        client_sender.setblocking(False)
        directory = Path(arguments.directory)
        backend = ExtraBackend(channel, client_sender, directory, state, self._manifest)
        table = ServerTable(arguments.table_descriptor, arguments.server_index)
        endpoints = [*self._endpoints, *state.main_endpoints]
        self._api = api = ApiServer(backend, endpoints, table, lambda: backend.state.bucket_rows)
        api.set_certificate(state.certificate)
        if self._hold:  # a change since the call
            api.hold_requests(self._hold)
        api.router.render_default_layout()  # before any client can wait for it
        api.router.stalls.on_tick = PollPacer(api).update_period
        self._listener = api.start(socket.socket(fileno=arguments.listener_descriptor))
        channel.add_target(self)
        channel.send_notification(MainServerInterface.report_start)
        return backend, api

    def _hold_requests(self, hold: asyncio.Future[None]) -> None:
        self._hold = hold
        if self._api:
            self._api.hold_requests(hold)

    def _drain(self) -> None:
        assert self._api is not None
        self._api.limiter.drain_connections()
        if self._api.counters.open_connections + self._listener.get_pending_count() == 0:
            self._channel.send_notification(MainServerInterface.report_drained, self.get_usage())
        self._drain_timer = self._channel.loop.call_later(DRAIN_PERIOD_S, self._drain)

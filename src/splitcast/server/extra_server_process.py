"""The main server's side of one extra server: its process, its calls and its last usage."""

import asyncio
import os
import signal
import socket
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from functools import partial

from splitcast.errors import AbandonedRequestError, WorkerUnavailableError
from splitcast.http.endpoint import Retry
from splitcast.http.handshake_queue import has_client_timed_out, is_abandoned, may_have_left
from splitcast.http.job_queue import JobResult
from splitcast.http.limits import ApiCounters
from splitcast.http.request_body import RequestBody
from splitcast.http.request_parser import Request
from splitcast.http.responses import encode_error_response
from splitcast.ipc.channel import Channel
from splitcast.server.processes import reap_process, start_process
from splitcast.server.router import Router
from splitcast.server.server_interfaces import (
    ExtraServerArguments,
    ExtraServerInterface,
    MainServerInterface,
    ServingState,
)
from splitcast.server.site_endpoints import ServerUsage
from splitcast.system.clocks import read_monotonic

# A job must expire here before it does in the extra server, whose client may then send another.
TIMEOUT_LEAD_S = 0.05


class ExtraServerProcess(MainServerInterface):
    """Owns one process from its start until it is reaped."""

    def __init__(
        self,
        router: Router,
        fetch_state: Callable[[int], Awaitable[ServingState | None]],
        fetch_manifest: Callable[[], tuple[int, bytes]],
        list_problem_messages: Callable[[], list[str]],
    ) -> None:
        self.pid: int | None = None
        self.is_serving = self.is_retiring = False
        self.usage = ServerUsage(ApiCounters(), 0.0)  # as last reported
        self.silence_s = 0.0  # since the last answer to `request_usage`; its caller adds to it
        self._router = router
        self._fetch_state, self._list_problem_messages = fetch_state, list_problem_messages
        self._fetch_manifest = fetch_manifest
        self._channel = Channel(asyncio.get_running_loop())
        self._channel.add_target(self)
        self._usage_call: asyncio.Future[ServerUsage] | None = None

    async def run_process(
        self,
        run_server: Callable[[ExtraServerArguments], object],
        arguments: ExtraServerArguments,
        lock_descriptor: int,
    ) -> int:
        """Return the exit status. This method replaces the two sockets in `arguments`."""
        with ExitStack() as sockets:
            connection, child_connection = map(sockets.enter_context, socket.socketpair())
            pair = socket.socketpair(type=socket.SOCK_SEQPACKET)
            self._client_receiver, client_sender = map(sockets.enter_context, pair)
            self._client_receiver.setblocking(False)
            with child_connection, client_sender:
                arguments = arguments._replace(
                    channel_descriptor=child_connection.fileno(),
                    clients_descriptor=client_sender.fileno(),
                )
                descriptors = *arguments[2:], lock_descriptor
                self.pid = await start_process(run_server, (arguments,), descriptors)
            try:
                channel = self._channel
                await channel.loop.create_unix_connection(lambda: channel, sock=connection.dup())
                await channel.disconnected.wait()
            finally:
                self.is_serving = False
                self.send_signal(signal.SIGKILL)
        exit_status, self.pid = await reap_process(self.pid), None
        return exit_status

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self.pid:
            os.kill(self.pid, signal_number)

    def request_usage(self) -> asyncio.Future[ServerUsage]:
        """`usage` is up to date when the result is done."""
        if self._usage_call is None or self._usage_call.done():
            self._usage_call = self._channel.start_call(ExtraServerInterface.get_usage)
            self._usage_call.add_done_callback(self._record_usage)
        return self._usage_call

    def shed_connections(self, count: int) -> None:
        self._channel.send_notification(ExtraServerInterface.shed_connections, count)

    def set_retiring(self, is_retiring: bool) -> None:
        if self.is_serving and is_retiring != self.is_retiring:
            self.is_retiring = is_retiring
            self._channel.send_notification(ExtraServerInterface.set_retiring, is_retiring)

    def report_start(self) -> None:
        self.is_serving = True

    def report_drained(self, usage: ServerUsage) -> None:
        self.usage = usage
        if self.is_retiring:
            self.is_serving = False
            self.send_signal(signal.SIGKILL)

    async def fetch_state(self, known_number: int) -> ServingState | None:
        return await self._fetch_state(known_number)

    def fetch_manifest(self) -> tuple[int, bytes]:
        return self._fetch_manifest()

    def list_problem_messages(self) -> list[str]:
        return self._list_problem_messages()

    def answer_request(self, request: Request, wait_start_time: float | None) -> Awaitable[bytes]:
        client = None
        if wait_start_time is not None:  # the sockets arrive in the order of the calls
            if not (descriptors := socket.recv_fds(self._client_receiver, 1, 1)[1]):
                raise WorkerUnavailableError  # this process has no free descriptor
            client = socket.socket(fileno=descriptors[0])
            client.set_inheritable(False)
        return self._run_request(request, client, wait_start_time or 0.0)

    async def _run_request(
        self, request: Request, client: socket.socket | None, wait_start_time: float
    ) -> bytes:
        def has_timed_out(
            test_client: Callable[[socket.socket, float], bool] = has_client_timed_out,
        ) -> bool:
            return self._channel.disconnected.is_set() or (
                client is not None and test_client(client, read_monotonic() - wait_start_time)
            )

        try:
            # This process may have been paused since the extra server's own check.
            has_waited = self._router.stalls.has_delayed_request(request.arrival_time)
            if client and is_abandoned(client, has_waited or has_timed_out()):
                raise AbandonedRequestError
            request.body = request.body and RequestBody.take_over(request.body)
            assert request.queue_time is not None
            request.queue_time -= TIMEOUT_LEAD_S
            while isinstance(response := self._router.run_endpoint(request), Retry):
                await asyncio.wait([response.future])
            if isinstance(response, asyncio.Future):
                has_left = partial(has_timed_out, may_have_left)
                request.is_abandoned = partial(_is_job_abandoned, response, has_left)
            result = await response if isinstance(response, asyncio.Future) else response
            assert isinstance(result, bytes)
            return result
        except Exception as error:
            return encode_error_response(error)
        finally:
            if client:
                client.close()

    def _record_usage(self, call: asyncio.Future[ServerUsage]) -> None:
        if not (call.cancelled() or call.exception()):
            self.usage, self.silence_s = call.result(), 0.0


def _is_job_abandoned(
    response: asyncio.Future[JobResult], has_timed_out: Callable[[], bool]
) -> bool:
    return response.done() or has_timed_out()

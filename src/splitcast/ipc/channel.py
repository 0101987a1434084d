"""Method calls between a site's server and its worker, over a socket pair.

A caller names an unbound method, and the other process calls it on the target that it has
registered for that class. Both processes run the same code, so messages are pickled.
"""

import asyncio
import inspect
import logging
import pickle
import select
from collections import deque
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor, Future
from functools import partial
from itertools import count
from typing import Any, Concatenate, ParamSpec, TypeVar, cast, overload

from splitcast.errors import SplitcastError, WorkerUnavailableError

LENGTH_BYTES = 4
NO_REPLY = 0  # the call id of a notification

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class Channel(asyncio.Protocol):
    """Owns the pending calls and their targets. In the server it outlives each worker."""

    def __init__(self, loop: asyncio.AbstractEventLoop, executor: Executor | None = None) -> None:
        """Received calls run on `executor`, or in their order on `loop` without one."""
        self.loop = loop
        self.disconnected = asyncio.Event()
        self._executor = executor
        self._targets: dict[str, object] = {}  # by class name
        self._transport: asyncio.Transport | None = None
        self._input = bytearray()
        self._attached: deque[bytes] = deque()
        self._call_ids = count(NO_REPLY + 1)
        self._pending_calls: dict[int, asyncio.Future[Any]] = {}
        self._running_calls: set[asyncio.Future[Any]] = set()

    @property
    def is_answering(self) -> bool:
        """Whether a call of the other process is in progress."""
        return bool(self._running_calls)

    def has_pending_io(self) -> bool:
        """Return whether the socket awaits this process's next read or write."""
        if self._transport is None or self._transport.is_closing():
            return False
        events = select.POLLIN | select.POLLOUT * bool(self._transport.get_write_buffer_size())
        poller = select.poll()
        poller.register(self._transport.get_extra_info("socket"), events)
        return bool(poller.poll(0))

    def add_target(self, target: object) -> None:
        self._targets |= {base.__name__: target for base in type(target).__mro__}

    def start_call(
        self,
        method: Callable[Concatenate[Any, Parameters], Any],
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> asyncio.Future[Any]:
        """Call it on the loop. The future raises WorkerUnavailableError if the worker ends."""
        future: asyncio.Future[Any] = self.loop.create_future()
        if self._transport is None:
            future.set_exception(WorkerUnavailableError())
        else:
            call_id = next(self._call_ids)
            self._send_message(call_id, method.__qualname__, (args, kwargs))
            self._pending_calls[call_id] = future
        return future

    @overload
    def call_method(
        self,
        method: Callable[Concatenate[Any, Parameters], Awaitable[Result]],
        /,
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> Result: ...

    @overload
    def call_method(
        self,
        method: Callable[Concatenate[Any, Parameters], Result],
        /,
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> Result: ...

    def call_method(self, method: Any, /, *args: Any, **kwargs: Any) -> Any:
        """Like `start_call`, but block the calling thread, which must not be the loop's."""

        async def wait_for_result() -> Any:
            return await self.start_call(method, *args, **kwargs)

        return asyncio.run_coroutine_threadsafe(wait_for_result(), self.loop).result()

    def send_notification(
        self,
        method: Callable[Concatenate[Any, Parameters], object],
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> None:
        """Call `method` without a reply, from any thread. Without a connection, do nothing."""
        message = NO_REPLY, method.__qualname__, (args, kwargs)
        self.loop.call_soon_threadsafe(self._send_message, *message)

    def attach_notification(
        self,
        method: Callable[Concatenate[Any, Parameters], object],
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> None:
        """Like `send_notification` in a received call, but in one write with the next message."""
        self._attached.append(_encode_message(NO_REPLY, method.__qualname__, (args, kwargs)))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.disconnected.clear()

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self._input.clear()
        pending_calls, self._pending_calls = self._pending_calls, {}
        for future in pending_calls.values():
            if not future.done():
                future.set_exception(WorkerUnavailableError())
        self.disconnected.set()

    def data_received(self, data: bytes) -> None:
        buffer = self._input
        buffer += data
        while (end := LENGTH_BYTES + int.from_bytes(buffer[:LENGTH_BYTES])) <= len(buffer):
            call_id, method_name, payload = pickle.loads(memoryview(buffer)[LENGTH_BYTES:end])
            del buffer[:end]
            if method_name:
                self._run_call(call_id, method_name, *payload)
            elif not (future := self._pending_calls.pop(call_id)).done():
                is_error = isinstance(payload, Exception)
                (future.set_exception if is_error else future.set_result)(payload)

    def _send_message(self, call_id: int, method_name: str, payload: object) -> None:
        """A reply has no `method_name`."""
        if self._transport and not self._transport.is_closing():
            attached = [self._attached.popleft() for _ in range(len(self._attached))]
            self._transport.writelines([*attached, _encode_message(call_id, method_name, payload)])

    def _run_call(
        self, call_id: int, method_name: str, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> None:
        class_name, _, name = method_name.rpartition(".")
        try:
            if (target := self._targets.get(class_name)) is None:
                raise WorkerUnavailableError  # it is still starting
            call = partial(getattr(target, name), *args, **kwargs)
            result = self._submit_call(self._executor, call) if self._executor else call()
        except Exception as error:
            result = error
        if inspect.isawaitable(result):
            future = asyncio.ensure_future(result)
            self._running_calls.add(future)
            future.add_done_callback(partial(self._finish_call, call_id, self._transport))
        else:
            self._send_reply(call_id, result)

    def _submit_call(self, executor: Executor, call: Callable[[], object]) -> asyncio.Future[Any]:
        """An executor that cannot start a thread raises an error, but keeps the call queued."""
        future: Future[object] = Future()

        def run_unless_cancelled() -> None:
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(call())
                except Exception as error:
                    future.set_exception(error)

        try:
            executor.submit(run_unless_cancelled)
        except RuntimeError:
            if future.cancel():  # otherwise an existing thread has taken it
                raise
        return asyncio.wrap_future(future, loop=self.loop)

    def _finish_call(self, call_id: int, transport: object, future: asyncio.Future[Any]) -> None:
        self._running_calls.remove(future)
        if not future.cancelled():
            result = future.exception() or future.result()
            if transport is self._transport:  # and not that of the caller's successor
                self._send_reply(call_id, result)

    def _send_reply(self, call_id: int, result: object) -> None:
        if isinstance(result, Exception) and not isinstance(result, SplitcastError | OSError):
            logger.error("a call of the site's other process failed", exc_info=result)
            result = RuntimeError(repr(result))
        if call_id == NO_REPLY:
            return
        try:
            self._send_message(call_id, "", result)
        except (pickle.PicklingError, TypeError, AttributeError) as error:
            self._send_reply(call_id, error)  # fails this call, and not the connection


def _encode_message(call_id: int, method_name: str, payload: object) -> bytes:
    data = pickle.dumps((call_id, method_name, payload), pickle.HIGHEST_PROTOCOL)
    return len(data).to_bytes(LENGTH_BYTES) + data

"""Starts the server's reloads, and holds requests back until a changed file has been read.

Otherwise a server that resumes from a pause would answer a token that was revoked meanwhile.
Only the reload ends a hold. The router refuses the requests of one that lasts too long.
"""

import asyncio
import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from splitcast.ipc.reconfiguration import watch_directory


class ConfigurationWatcher:
    def __init__(self, hold_requests: Callable[[asyncio.Future[None]], None]) -> None:
        """A signal handler calls `hold_requests`."""
        self._hold_requests = hold_requests
        self._loop = asyncio.get_running_loop()
        self._files_changed = asyncio.Event()
        self._hold: asyncio.Future[None] | None = None  # for changes that no reload has begun with

    @contextmanager
    def watch_files(self, directory: Path) -> Iterator[None]:
        # Unlike a handler of the event loop, this one runs before the requests that are ready.
        signal.signal(signal.SIGIO, self._handle_signal)
        signal.siginterrupt(signal.SIGIO, False)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGIO])
        with watch_directory(directory):
            yield

    async def wait_for_change(self, timeout_s: float | None) -> Callable[[], None]:
        """Return a function to call after the reload, which releases the held requests."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._files_changed.wait()
        self._files_changed.clear()
        hold, self._hold = self._hold, None
        return lambda: _release_hold(hold)

    def _handle_signal(self, *_: object) -> None:
        if self._hold is None and not self._loop.is_closed():
            self._hold = hold = self._loop.create_future()
            self._hold_requests(hold)
            self._loop.call_soon_threadsafe(self._files_changed.set)


def _release_hold(hold: asyncio.Future[None] | None) -> None:
    if hold and not hold.done():
        hold.set_result(None)

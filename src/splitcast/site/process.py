"""The site process: the API on the main thread's event loop, and background threads."""

import asyncio
import gc
import logging
import signal
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import uvloop

from splitcast.api.server import ApiServer
from splitcast.errors import SplitcastError
from splitcast.site.logs import configure_logging
from splitcast.site.site import Site
from splitcast.site.tuning import configure_allocator, disable_huge_pages, prioritize_serving_thread
from splitcast.storage.lock import lock_site_directory

# Stopping is always safe, so a thread that a stalled disk blocks is not awaited for long.
STOP_TIMEOUT_S = 2.0

logger = logging.getLogger(__name__)


def run_site_process(directory: Path) -> None:
    """Run the site in `directory` until SIGINT or SIGTERM."""
    configure_allocator()
    disable_huge_pages()
    configure_logging()
    with lock_site_directory(directory):
        site = Site(directory)
        gc.freeze()  # a full collection of the imported modules would pause serving
        uvloop.run(_serve_site(site))


async def _serve_site(site: Site) -> None:
    loop = asyncio.get_running_loop()
    stop_requested = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        loop.add_signal_handler(signal_number, stop_requested.set)
    failures: list[str] = []

    def start_thread(name: str, function: Callable[[], None]) -> threading.Thread:
        def run_function() -> None:
            try:
                function()
            except Exception as error:
                logger.exception("%s thread failed", name)
                failures.append(f"{name} thread failed: {error!r}")
                loop.call_soon_threadsafe(stop_requested.set)

        thread = threading.Thread(target=run_function, name=name, daemon=True)
        thread.start()
        return thread

    site.attach_process(loop, start_thread)
    server = ApiServer(site)
    await server.start()
    reload_server = partial(loop.call_soon_threadsafe, server.reload)
    trainer = start_thread("trainer", partial(site.run_trainer, reload_server))
    start_thread("readings", site.maintain_readings)
    archiver = start_thread("archive", site.recorder.run_writer)
    prioritize_serving_thread()
    logger.info("site started", extra={"site_id": site.configuration.site_id})
    await stop_requested.wait()
    site.is_stopping = True
    site.recorder.stop_writer()
    await server.stop()
    if site.replica:
        await site.replica.stop_replica()
    deadline = time.monotonic() + STOP_TIMEOUT_S
    for thread in (trainer, archiver):
        thread.join(deadline - time.monotonic())
    if failures:
        raise SplitcastError(failures[0])
    logger.info("site stopped")

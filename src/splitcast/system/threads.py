"""The threads of a site's process. The failure of one ends the process."""

import logging
import select
import threading
from collections.abc import Callable

from splitcast.errors import SplitcastError

StartThread = Callable[[str, Callable[[], object]], threading.Thread]

logger = logging.getLogger(__name__)


def pause_thread(duration_s: float) -> None:
    """Unlike `time.sleep`, it sets no deadline on a clock, and so works under libfaketime."""
    select.select([], [], [], max(duration_s, 0))


def start_thread(
    on_failure: Callable[[SplitcastError], object], name: str, function: Callable[[], object]
) -> threading.Thread:
    """Run `function` on a daemon thread, so that a stalled disk cannot delay the exit."""

    def run_function() -> None:
        try:
            function()
        except Exception as error:
            logger.exception("%s thread failed", name)
            on_failure(SplitcastError(f"{name} thread failed: {error!r}"))

    thread = threading.Thread(target=run_function, name=name, daemon=True)
    thread.start()
    return thread

"""Renders the layout of a whole large site in slices, between which other requests are answered.

The default variant is rendered at once. The others take turns, and only the one whose turn it is
may evict a layout from the cache. So no layout is evicted while it is rendered or awaited.
"""

import asyncio
from collections.abc import Callable
from contextlib import AsyncExitStack
from http import HTTPStatus
from time import monotonic

from splitcast.http.responses import RETRY_HEADER, HttpError
from splitcast.http.time_slices import TimeSlicer
from splitcast.schema.forecast_query import DEFAULT_VARIANT, Variant
from splitcast.server.forecast_encoding import ForecastEncoder

QUEUE_TIMEOUT_S = 5.0  # of a variant that waits for its turn
QUEUE_TIMEOUT_MESSAGE = (
    "too many combinations of format, horizons and include are requested for the whole site at "
    "once; repeat the request, or select fewer detectors"
)

Rendering = asyncio.Future[bool]  # False after QUEUE_TIMEOUT_S


class LayoutRenderer:
    def __init__(self, get_encoder: Callable[[], ForecastEncoder]) -> None:
        self._get_encoder = get_encoder
        self._renderings: dict[Variant, tuple[Rendering, asyncio.Task[None]]] = {}
        self._turn_lock = asyncio.Lock()

    def start_rendering(self, variant: Variant) -> Rendering:
        """The done callbacks of the result run before another variant can evict the layout."""
        if variant not in self._renderings:
            rendering: Rendering = asyncio.get_running_loop().create_future()
            task = asyncio.create_task(self._run_rendering(variant, rendering))
            self._renderings[variant] = rendering, task
        return self._renderings[variant][0]

    async def _run_rendering(self, variant: Variant, rendering: Rendering) -> None:
        has_turn = False
        async with AsyncExitStack() as stack:
            try:
                if variant is not DEFAULT_VARIANT:
                    async with asyncio.timeout(QUEUE_TIMEOUT_S):
                        await stack.enter_async_context(self._turn_lock)
                has_turn = True
                await self._render_layout(variant)
            except TimeoutError:
                pass
            finally:
                del self._renderings[variant]
                rendering.set_result(has_turn)

    async def _render_layout(self, variant: Variant) -> None:
        """It visits each block once, so it ends even if the forecast changes all the time."""
        if (encoder := self._get_encoder()).forecast is None:  # the manifest has just changed
            return
        layout, slicer = encoder.get_layout(variant), TimeSlicer()
        slice_end = slicer.start_slice(monotonic())
        for index in list(layout.stale_blocks):
            layout.render_blocks([index])
            if (now := monotonic()) > slice_end:
                slicer.pause_work(now)
                await asyncio.sleep(0)
                slice_end = slicer.start_slice(monotonic())


def require_turn(rendering: Rendering) -> None:
    """Raise 503 if the finished `rendering` has timed out."""
    if not rendering.result():
        raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, QUEUE_TIMEOUT_MESSAGE, RETRY_HEADER)

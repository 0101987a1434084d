"""Schedules the polls for signed revisions once the site follows them, at no cost until then."""

import asyncio
import random
import signal
from contextlib import suppress
from typing import TYPE_CHECKING

from splitcast.schema.problems import Problem
from splitcast.server.site_server import SiteServer
from splitcast.settings.subscription import Subscription, get_subscription
from splitcast.system.threads import start_thread

if TYPE_CHECKING:
    from splitcast.site.membership_poller import MembershipPoller


class MembershipService:
    """Runs on the event loop. Each poll has a new thread, since an idle one would prevent forks."""

    def __init__(self, site: SiteServer) -> None:
        self._site = site
        self._loop = asyncio.get_running_loop()
        self._poller: MembershipPoller | None = None
        self._subscription: Subscription | None = None  # at the start of the last poll
        self._is_polling = False
        self._timer: asyncio.TimerHandle | None = None

    def notice_configuration(self) -> None:
        is_changed = get_subscription(self._site.configuration) != self._subscription
        if is_changed and not self._is_polling:
            self._start_poll()

    def list_problems(self) -> list[Problem]:
        return self._poller.list_problems() if self._poller else []

    def _start_poll(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._subscription = get_subscription(self._site.configuration)
        if self._subscription:
            self._is_polling = True
            try:
                start_thread(self._site.stop_after_failure, "membership", self._run_poll)
            except RuntimeError:  # no thread can be started now
                self._schedule_poll()

    def _run_poll(self) -> None:
        """The poll's thread also imports the poller, which would delay requests."""
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO, signal.SIGINT, signal.SIGTERM])
        with suppress(OSError):  # an import needs a free descriptor; the next poll repeats it
            from splitcast.site.membership_poller import MembershipPoller

            self._poller = self._poller or MembershipPoller(lambda: self._site.configuration)
            self._poller.run_poll()
        with suppress(RuntimeError):  # the loop was closed meanwhile
            self._loop.call_soon_threadsafe(self._schedule_poll)

    def _schedule_poll(self) -> None:
        assert self._subscription
        delay_s = self._subscription.poll_interval_s * random.uniform(0.8, 1)
        delay_s = min(delay_s, self._subscription.get_card_hold_s() or delay_s)
        self._is_polling, self._timer = False, self._loop.call_later(delay_s, self._start_poll)
        self.notice_configuration()

"""Starts the poll for signed revisions once the site follows them, at no cost until then."""

import threading
from typing import TYPE_CHECKING

from splitcast.schema.problems import Problem
from splitcast.server.site_server import SiteServer
from splitcast.settings.subscription import get_subscription
from splitcast.system.threads import start_thread

if TYPE_CHECKING:
    from splitcast.site.membership_poller import MembershipPoller


class MembershipService:
    """The public methods run on the event loop. The thread imports the poller, which is slow."""

    def __init__(self, site: SiteServer) -> None:
        self._site = site
        self._thread: threading.Thread | None = None
        self._poller: MembershipPoller | None = None

    def notice_configuration(self) -> None:
        if self._poller:
            self._poller.notice_configuration()
        elif self._thread is None and get_subscription(self._site.configuration):
            self._thread = start_thread(
                self._site.stop_after_failure, "membership", self._run_polls
            )

    def list_problems(self) -> list[Problem]:
        return self._poller.list_problems() if self._poller else []

    def _run_polls(self) -> None:
        from splitcast.site.membership_poller import MembershipPoller

        self._poller = MembershipPoller(lambda: self._site.configuration)
        self._poller.run_polls()

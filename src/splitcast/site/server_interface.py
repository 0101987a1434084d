"""The calls that a worker makes in its server."""

from typing import Protocol

from splitcast.errors import SplitcastError
from splitcast.region.site_configuration import SiteConfiguration
from splitcast.replication.log import StoreMark


class ServerInterface(Protocol):
    def get_configuration(self) -> SiteConfiguration: ...

    def start_replica(self, stores: StoreMark) -> None: ...

    def report_start(self) -> None: ...

    def report_latest_reading(self, timestamp: int | None) -> None: ...

    def report_failure(self, error: SplitcastError | OSError) -> None: ...

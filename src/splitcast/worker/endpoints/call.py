"""What the handler of a worker's endpoint gets."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Protocol

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.http.endpoint import ServerCall
from splitcast.ingest.service import ReadingService
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.site_configuration import SiteConfiguration


class SiteBackend(Protocol):
    """`WorkerBackend` implements it. Several threads call the methods."""

    @property
    def post_configuration(self) -> SiteConfiguration:
        """The server's configuration, even while its history is still loading."""

    @property
    def configuration(self) -> SiteConfiguration:
        """The current configuration."""

    @property
    def reading_service(self) -> ReadingService:
        """Stores the readings of posts."""

    def get_history(self) -> SiteHistory:
        """Return the readings from which the served forecasts are made."""

    def wait_for_block(self, block: History, times: range) -> bool:
        """Wait briefly until `block` has the confirmed readings at `times`. Return if it has."""

    def read_blocks(self, start: int, end: int) -> Iterator[ReadingBlock]:
        """Yield the stored readings in [start, end), under the current detector ids."""

    def get_origin(self) -> int:
        """Return the current forecast origin, even while the site serves no forecast."""

    def get_detector_flags(self) -> dict[str, list[str]]:
        """Return the flags of the newest forecast that this worker has published or archived."""

    def update_file(self, name: str, transform: Callable[[bytes], bytes]) -> None:
        """Durably change a file of the site directory. transform may be called more than once."""


@dataclass(frozen=True, slots=True)
class Call(ServerCall):
    """An authorized request, and the worker that answers it."""

    backend: SiteBackend

"""The calls between a site's server and its worker, so that neither imports the other.

A `Channel` finds a call's target by the name of its class, so the target must subclass the
interface. The calls of a replica are declared by the classes of the package `replica`.
"""

from collections.abc import Mapping
from typing import NamedTuple, Protocol

from splitcast.compiler.loops import Target
from splitcast.errors import SplitcastError
from splitcast.http.request_parser import Request
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.operations import OperationResult
from splitcast.system.priority import WorkerPriority


class WorkerArguments(NamedTuple):
    """What a worker inherits from its server."""

    priority: WorkerPriority
    channel_descriptor: int
    publication_descriptor: int
    lease_descriptor: int


class ServerInterface(Protocol):
    """The calls that a worker makes in its server."""

    def get_configuration(self) -> tuple[int, SiteConfiguration]:
        """Return it with a number that each change raises."""

    async def get_post_configuration(self) -> tuple[int, SiteConfiguration]: ...

    async def reload_files(self) -> int:
        """Apply every confirmed change of the files, and return the configuration's number."""

    def get_machine_code(self, target: Target) -> bytes: ...

    def get_store_ids(self) -> list[tuple[int, int]] | None: ...

    def set_store_ids(self, store_ids: list[tuple[int, int]]) -> None: ...

    def report_start(self) -> None: ...

    def report_latest_reading(self, timestamp: int | None) -> None: ...

    def report_failure(self, error: SplitcastError | OSError) -> None: ...


class PostObserver(Protocol):
    """The calls by which a worker reports the outcome of posts to its server."""

    def count_rows(
        self, accepted_count: int, rejection_counts: Mapping[str, int], unknown_ids: list[str]
    ) -> None: ...

    def count_overwrites(self, result: OperationResult) -> None: ...

    def report_required_options(self, options: list[str]) -> None: ...

    def report_unconverted_speeds(self) -> None: ...

    def report_misdated_readings(self, timestamp: int) -> None: ...


class WorkerInterface(Protocol):
    """The calls that a server makes in its worker."""

    def answer_request(self, request: Request, configuration_number: int) -> bytes: ...

    def request_reconfiguration(self) -> None: ...

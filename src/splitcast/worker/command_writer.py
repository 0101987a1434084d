"""How a worker changes its site's readings and documents: directly, or through the replicas."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Protocol

from splitcast.settings.site_files import lock_site_files, transform_file
from splitcast.storage.common.commit_marker import open_version_marker
from splitcast.storage.readings.operations import Operation, OperationResult
from splitcast.storage.readings.store import ReadingStore

FILE_LOCK_TIMEOUT_S = 2  # later posts wait meanwhile


class CommandWriter(Protocol):
    """A change is durable when its method returns. Several threads call the methods.

    `job_id` identifies the HTTP request, or is 0. A change whose client has left may be dropped.
    """

    def apply_operation(self, operation: Operation, job_id: int = 0) -> OperationResult: ...

    def update_file(self, name: str, transform: Callable[[bytes], bytes], job_id: int = 0) -> None:
        """Replace the document `name`. `transform` may be called more than once."""

    def report_corruption(self) -> None:
        """Have the reading store replaced by another replica's, if there is one."""


class LocalCommandWriter:
    """Writes to the site's own directory. The caller serializes the operations."""

    def __init__(self, directory: Path, readings: ReadingStore) -> None:
        self._directory, self._readings = directory, readings
        self._version_marker = open_version_marker(directory)

    def apply_operation(self, operation: Operation, job_id: int = 0) -> OperationResult:
        return self.apply_operations([operation])[0]

    def apply_operations(self, operations: Sequence[Operation]) -> list[OperationResult]:
        for operation in operations:
            self._readings.require_capacity(operation)
        results = self._readings.apply_operations(operations)
        self._version_marker.write_id(self._readings.written_version)
        return results

    def update_file(self, name: str, transform: Callable[[bytes], bytes], job_id: int = 0) -> None:
        with lock_site_files(self._directory, FILE_LOCK_TIMEOUT_S):
            transform_file(self._directory, name, transform)

    def report_corruption(self) -> None:
        """Only a restore repairs the store of a site without replicas."""

"""Errors whose message is written for the operator."""

from pathlib import Path


class SplitcastError(Exception):
    """Base class. The command line prints the message without a traceback."""

    def __reduce__(self) -> tuple[object, ...]:
        """Unpickle without `__init__`, whose arguments differ from `args` in subclasses."""
        return type(self).__new__, (type(self), *self.args), vars(self)


class InputError(SplitcastError):
    """A file, request or setting is invalid or ambiguous."""


class OutdatedSiteError(InputError):
    """The directory is an image from before its site got replicas."""

    def __init__(self, directory: Path) -> None:
        super().__init__(
            f"{directory} is from before the site got replicas, and lacks their changes; replace "
            "it by `replica remove` and `replica add` at one of them or, if all are lost for good, "
            "run `replica recover --yes --accept-loss` here"
        )


class StorageError(SplitcastError):
    """A store could not be opened, read or durably written."""


class CorruptStoreError(StorageError):
    """A store failed its integrity check. Its files are left unchanged."""

    remedy = "run `splitcast site restore`, or move that store away to start without its content"


class StoreRemovedError(SplitcastError):
    """An open store was deleted or replaced. Unlike after a StorageError, no retry can succeed."""

    def __init__(self, directory: Path) -> None:
        super().__init__(
            f"store {directory} was deleted or replaced while in use; restart the site"
        )


class ReplicaUnavailableError(StorageError):
    """This replica has no majority, or is behind. A change may still take effect."""


class AbandonedRequestError(SplitcastError):
    """Nothing was changed, because the request's client may have sent a correction since."""

    def __str__(self) -> str:
        return "the client closed the connection while the request waited; repeat it"


class LockTimeoutError(StorageError):
    """Another process holds the lock on a file. Nothing was changed."""


class WorkerUnavailableError(StorageError):
    """The site's worker ended before it answered. A change may still have taken effect."""

    def __init__(self) -> None:
        super().__init__(
            "the site's worker process is restarting; "
            "the request is not confirmed and can be repeated safely"
        )

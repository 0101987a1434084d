"""Refuses a file of a format that is loaded as a whole, if it would not fit in memory."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path, PurePosixPath

from splitcast.errors import InputError

REMEDY = "split it by time, such as by month, or save it as CSV"
CGROUP_MEMBERSHIP_PATH = Path("/proc/self/cgroup")
CGROUP_DIRECTORY = Path("/sys/fs/cgroup")
CGROUP_LIMIT_FILES = {"": "memory.max", "memory": "memory.limit_in_bytes"}  # cgroup v2 and v1


def get_available_memory() -> int:
    """Return the bytes that this process can still allocate, without swapping."""
    import psutil  # a running site parses only requests

    resident_bytes = psutil.Process().memory_info().rss
    cgroup_bytes = (max(limit - resident_bytes, 0) for limit in _read_cgroup_limits())
    return min([psutil.virtual_memory().available, *cgroup_bytes])


def check_memory(source: str, required_bytes: int) -> None:
    if required_bytes > (available_bytes := get_available_memory()):
        raise InputError(
            f"{source} needs more than the {available_bytes / 2**20:,.0f} MiB of available memory; "
            f"{REMEDY}"
        )


def _read_cgroup_limits() -> Iterator[int]:
    """Yield the memory limits of this process's cgroup and its ancestors, as in a container."""
    with suppress(OSError):
        for line in CGROUP_MEMBERSHIP_PATH.read_text().splitlines():
            _, controllers, name = line.split(":", 2)
            if file_name := CGROUP_LIMIT_FILES.get(controllers):
                cgroup = PurePosixPath(name.lstrip("/"))
                for path in (cgroup, *cgroup.parents):
                    with suppress(OSError, ValueError):  # not mounted, or "max"
                        yield int((CGROUP_DIRECTORY / controllers / path / file_name).read_text())

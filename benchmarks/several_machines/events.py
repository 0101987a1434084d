"""The lines that this benchmark adds to a record. verification.record reads and writes them."""

from typing import ClassVar

import msgspec


class Outage(msgspec.Struct, frozen=True):
    """From the last heartbeat of a host's `serve` until its next start."""

    file_prefix: ClassVar[str] = "outages"
    name: str
    host: str
    start: float
    end: float


class Phase(msgspec.Struct, frozen=True):
    """The duration of one phase at one site or replica; None if it did not end."""

    file_prefix: ClassVar[str] = "phases"
    name: str
    host: str
    site_id: str
    start: float
    duration_s: float | None


class HostSample(msgspec.Struct, frozen=True):
    """Counters that only grow, and memory_bytes."""

    file_prefix: ClassVar[str] = "samples"
    host: str
    time: float
    cpu_count: int
    memory_bytes: int
    counters: dict[str, float]


class RoundTrips(msgspec.Struct, frozen=True):
    """Bare TCP exchanges between a client machine and a host."""

    file_prefix: ClassVar[str] = "round-trips"
    host: str
    times: list[float]
    durations_s: list[float]


class Result(msgspec.Struct, frozen=True):
    """A part of the result that a single machine has computed."""

    file_prefix: ClassVar[str] = "results"
    kind: str  # finding, change or generator
    fields: dict

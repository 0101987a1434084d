"""One reading of both clocks, which the I/O-free packages take as an argument."""

from msgspec import Struct


class Instant(Struct, frozen=True, gc=False):
    monotonic: float  # seconds, from a clock that counts suspend
    wall: float  # Unix seconds

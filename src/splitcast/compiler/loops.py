"""The loops that every compiled function consists of, and the processor for which they are made."""

import platform
from typing import NamedTuple

from numpy._core._multiarray_umath import __cpu_features__  # type: ignore[import-not-found]

# Each operation has NumPy's name, except for add_to_run(a, b, c), which is b + where(a, 0, c). The
# types are those of its output, and then of its inputs.
_OPERATIONS = {
    "f4 f4": "copy negative absolute sqrt rint exp tanh log",
    "f4 f4 f4": "add subtract multiply divide maximum minimum fmax fmin copysign",
    "b1 f4 f4": "less less_equal greater greater_equal equal not_equal",
    "f4 b1 f4 f4": "where",
    "b1 b1 b1 b1": "where",
    "b1 b1": "copy invert",
    "b1 b1 b1": "bitwise_and bitwise_or",
    "i1 i1 i1": "multiply",
    "i4 i4 i4": "maximum",
    "i8 i8 i8": "add maximum",
    **dict.fromkeys(["i4 b1 b1 i4", "i4 b1 i4 i4"], "add_to_run"),
    "u4 u4 u4": "add left_shift right_shift",
    **dict.fromkeys(["i1 i1", "u2 u2", "i4 i4", "u4 u4"], "copy"),
    **dict.fromkeys(["f4 b1", "f4 i1", "i1 f4", "u2 u4", "u4 u2", "f2 f4"], "copy"),
    **dict.fromkeys(["f4 f4 i8", "i1 i1 i8"], "take"),
}


class Loop(NamedTuple):
    operation: str
    variant: tuple[str, ...] | int  # the types, or for "matmul" the vectors in a row of its tile
    lane_count: int


class Target(NamedTuple):
    triple: str
    features: str
    lane_count: int  # float32 values in a vector register
    register_count: int

    def list_loops(self) -> list[Loop]:
        elementwise = [
            Loop(name, tuple(types.split()), 1 if name == "take" else self.lane_count)
            for types, names in _OPERATIONS.items()
            for name in names.split()
        ]
        transpositions = [Loop("transpose", (), count) for count in self.list_lane_counts()[1:]]
        products = [
            Loop("matmul", vector_count, lane_count)
            for lane_count in self.list_lane_counts()
            for vector_count in range(1, self.register_count // 8 + 1)
        ]
        gathers = [
            Loop("gather", (dtype,), lane_count)
            for dtype in ("f4", "f2", "u2")
            for lane_count in self.list_lane_counts()
        ]
        others = [Loop("prefetch", (), 1), Loop("check", (), 1)]
        return elementwise + transpositions + products + gathers + others

    def list_lane_counts(self) -> list[int]:
        """A loop on tiles has a variant for each, since a vector must fit into its matrix."""
        return sorted({1, 4, self.lane_count})


def list_supported_targets() -> list[Target]:
    """Return those that this processor can run, the fastest first."""
    if platform.machine() == "aarch64":
        return [Target("aarch64-linux-gnu", "+neon", 4, 32)]
    targets = {
        "AVX512_SKX": Target("x86_64-linux-gnu", "+avx512bw,+avx512dq,+avx512vl", 16, 32),
        "FMA3": Target("x86_64-linux-gnu", "+avx,+fma", 8, 16),
        "SSE41": Target("x86_64-linux-gnu", "+sse4.1", 4, 16),
    }
    if supported := [target for feature, target in targets.items() if __cpu_features__[feature]]:
        return supported
    raise RuntimeError(f"the processor is {platform.machine()}; expected x86_64 or aarch64")

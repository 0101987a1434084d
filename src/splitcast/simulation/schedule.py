"""A fault schedule: the complete, seeded description of one simulated run."""

import random
from dataclasses import dataclass
from enum import StrEnum, auto

from splitcast.settings.site_configuration import DEFAULT_PEER_BUDGET, MIN_PEER_BUDGET

FAULT_PHASE_S = 20.0
SITES_PER_FAULT = 4


class FaultKind(StrEnum):
    """The comments give the meaning of `Fault.magnitude`."""

    LOSS = auto()  # probability per packet
    DELAY = auto()  # seconds, the same for each packet
    REORDERING = auto()  # maximum random delay in seconds
    DUPLICATION = auto()  # maximum delay of the copy in seconds
    REPLAY = auto()  # maximum delay of the copy in seconds
    PARTITION = auto()
    ONE_WAY_PARTITION = auto()
    PAUSE = auto()
    CRASH = auto()
    OLD_DISK = auto()  # a rollback that the site is not told about
    RESTORED_DISK = auto()
    EMPTY_DISK = auto()
    CORRUPT_DISK = auto()
    SLOW_DISK = auto()  # seconds per commit
    FULL_DISK = auto()  # probability that a commit fails
    RECONFIGURATION = auto()  # probability per step that the engine gets a new model
    CLOCK_RATE = auto()  # local seconds per true second; the wall clock is corrected at the end
    MONOTONIC_JUMP = auto()  # seconds, permanent
    WALL_JUMP = auto()  # seconds, corrected when the fault ends
    NON_FINITE_VALUES = auto()
    HUGE_VALUES = auto()  # absolute value
    WRONG_SIZES = auto()
    ABSURD_STEPS = auto()
    ABSURD_TIMES = auto()  # seconds added to the region time of each frame
    RESENT_MESSAGES = auto()  # old messages in new frames
    DELAY_SPIKE = auto()  # packets are held, and all delivered when the fault ends
    OVERLOAD = auto()  # maximum lateness of a step, in step periods
    LOST_FRAMES = auto()  # probability that a frame, with its embedding or renewal, is not sent
    LAYOUT_CHANGE = auto()  # the site has another manifest than its neighbors until the fault ends


class CrashPoint(StrEnum):
    IMMEDIATELY = auto()
    AFTER_RECEIVE = auto()
    BEFORE_COMMIT = auto()
    AFTER_COMMIT = auto()
    AFTER_PUBLISH = auto()
    DURING_SEND = auto()


REPEAT_KINDS = (FaultKind.DUPLICATION, FaultKind.REPLAY)
RESTART_KINDS = (
    FaultKind.CRASH,
    FaultKind.OLD_DISK,
    FaultKind.RESTORED_DISK,
    FaultKind.EMPTY_DISK,
    FaultKind.CORRUPT_DISK,
)
CLOCK_KINDS = (
    FaultKind.CLOCK_RATE,
    FaultKind.MONOTONIC_JUMP,
    FaultKind.WALL_JUMP,
    FaultKind.ABSURD_TIMES,
)
# A seed keeps its faults, since tests name seeds, so these have generators of their own.
_SEPARATE_KINDS = (
    FaultKind.DELAY_SPIKE,
    FaultKind.OVERLOAD,
    FaultKind.LOST_FRAMES,
    FaultKind.LAYOUT_CHANGE,
)
_DRAWN_KINDS: list[FaultKind] = [kind for kind in FaultKind if kind not in _SEPARATE_KINDS]
_GROUP_KINDS = (
    FaultKind.PARTITION,
    FaultKind.ONE_WAY_PARTITION,
    FaultKind.PAUSE,
    FaultKind.CRASH,
    FaultKind.RECONFIGURATION,
    *_SEPARATE_KINDS,
)
_MAGNITUDES: dict[FaultKind, tuple[float, ...]] = {
    FaultKind.LOSS: (0.01, 0.3, 0.9),
    FaultKind.DELAY: (0.3, 1.2, 4.0),
    FaultKind.REORDERING: (0.7, 3.0),
    FaultKind.DUPLICATION: (0.0, 0.05),
    FaultKind.REPLAY: (2.0, 15.0),
    FaultKind.SLOW_DISK: (0.3, 0.8, 2.5, 60.0),
    FaultKind.FULL_DISK: (0.3, 1.0),
    FaultKind.RECONFIGURATION: (0.2, 1.0),
    FaultKind.LOST_FRAMES: (0.2, 0.6),
    FaultKind.OVERLOAD: (0.7, 2.5),
    FaultKind.CLOCK_RATE: (0.5, 0.98, 1.005, 1.05, 2.0, 10.0),
    FaultKind.MONOTONIC_JUMP: (0.7, 30.0, 86400.0),
    FaultKind.WALL_JUMP: (-1.7e9, -3600.0, -45.0, 45.0, 3600.0, 3e8),
    FaultKind.HUGE_VALUES: (10.0, 1e3, 1e7, 1e38),
    FaultKind.ABSURD_TIMES: (-1e9, 3.0, 3600.0, 2e7, 1e12),
}


@dataclass(frozen=True)
class Fault:
    kind: FaultKind
    site_indices: tuple[int, ...]
    start: float
    end: float
    magnitude: float = 0.0
    crash_point: CrashPoint = CrashPoint.IMMEDIATELY

    def __str__(self) -> str:
        detail = self.crash_point if self.kind in RESTART_KINDS else self.magnitude or ""
        sites = list(self.site_indices)
        return f"{self.start:.2f} to {self.end:.2f} s, sites {sites}: {self.kind} {detail}".strip()


@dataclass(frozen=True)
class Schedule:
    seed: int
    site_count: int
    faults: tuple[Fault, ...] = ()
    uneven: bool = False  # hubs of degree 25, leaves, and varying detector counts
    is_star: bool = False  # the first site is the only neighbor of all others
    removed_edge_fraction: float = 0.0
    step_period_s: float = 0.5
    region_age_days: int = 0
    budget_bytes_per_s: int = DEFAULT_PEER_BUDGET
    latency_s: float = 0.01  # maximum one-way delay without faults
    strict_fallback: bool = False
    digest_model: bool = False  # faster, but leaves forecast values untested: journal/simulator.md

    @property
    def fault_end(self) -> float:
        return max((fault.end for fault in self.faults), default=0.0)

    def select_faults(self, *kinds: FaultKind) -> list[Fault]:
        return [fault for fault in self.faults if fault.kind in kinds]


def generate_schedule(
    seed: int, site_count: int | None = None, digest_model: bool = False
) -> Schedule:
    """Draw overlapping faults. `site_count` defaults to a random count from 2 to 6."""
    generator = random.Random(seed)
    site_count = site_count or generator.randint(2, 6)
    fault_count = generator.randint(1, 8) + site_count // SITES_PER_FAULT
    faults = [_generate_fault(generator, site_count, _DRAWN_KINDS) for _ in range(fault_count)]
    is_constrained = generator.random() < 0.1
    for kind in _SEPARATE_KINDS:
        if (own_generator := random.Random(f"{seed}:{kind}")).random() < 0.25:
            faults.append(_generate_fault(own_generator, site_count, [kind]))
    return Schedule(
        seed=seed,
        site_count=site_count,
        faults=tuple(sorted(faults, key=lambda fault: fault.start)),
        uneven=site_count > 25 or generator.random() < 0.3,
        removed_edge_fraction=generator.choice((0.0, 0.5)) if site_count <= 25 else 0.0,
        budget_bytes_per_s=MIN_PEER_BUDGET if is_constrained else DEFAULT_PEER_BUDGET,
        latency_s=generator.choice((0.001, 0.02, 0.1)),
        strict_fallback=generator.random() < 0.2,
        digest_model=digest_model,
    )


def _generate_fault(generator: random.Random, site_count: int, kinds: list[FaultKind]) -> Fault:
    kind = generator.choice(kinds)
    group_size = generator.randint(1, min(site_count, 12)) if kind in _GROUP_KINDS else 1
    first_index = generator.randrange(site_count)
    start = generator.uniform(0.0, FAULT_PHASE_S - 2.0)
    return Fault(
        kind,
        tuple((first_index + offset) % site_count for offset in range(group_size)),
        start,
        min(start + generator.uniform(0.05, generator.choice((2.0, 16.0))), FAULT_PHASE_S),
        generator.choice(_MAGNITUDES.get(kind, (0.0,))),
        generator.choice(list(CrashPoint)),
    )

"""Seeded fault schedules for one replicated site."""

import random
from dataclasses import dataclass, replace
from typing import Literal, get_args

FaultKind = Literal[
    "crash",
    "reboot",
    "crash_all",
    "pause",
    "isolate",
    "cut_inbound",
    "cut_outbound",
    "cut_random_links",
    "delay_links",
    "stall_worker",
    "kill_worker",
    "wrong_clock",
    "stall_disk",
    "fill_disk",
    "corrupt_store",
    "empty_disk",
    "old_disk",
    "add_replica",
    "remove_replica",
    "lose_entries",
]
FAULT_KINDS: tuple[FaultKind, ...] = get_args(FaultKind)
ROLLBACK_KINDS = FAULT_KINDS[FAULT_KINDS.index("old_disk") :]
SINGLE_FAULT_KINDS: tuple[FaultKind, ...] = ("crash", "reboot", "pause", "isolate", "empty_disk")
PARTIAL_FAULT_KINDS: tuple[FaultKind, ...] = (
    "stall_worker",
    "kill_worker",
    "wrong_clock",
    "stall_disk",
    "fill_disk",
    "corrupt_store",
)
FAULT_START_S = 3.0


@dataclass(frozen=True)
class ReplicaFault:
    kind: FaultKind
    time: float
    duration_s: float
    targets_leader: bool
    # If set, the fault waits for the next step and then this many events: a point of its switch.
    event_count: int | None


@dataclass(frozen=True)
class ReplicaSchedule:
    seed: int
    voter_count: int
    reader_count: int
    faults: tuple[ReplicaFault, ...]
    fault_end: float
    mean_delay_s: float = 0.0005
    mean_write_s: float = 0.002
    loss_rate: float = 0.0
    max_clock_error: float = 0.01
    has_single_fault: bool = False  # which limits the gaps in serving and training


def generate_replica_schedule(seed: int) -> ReplicaSchedule:
    """Of ten schedules, three have a single fault, and two mix rollbacks and changes of members."""
    generator = random.Random(seed)
    voter_count, reader_count = generator.choice([2, 3, 3, 3, 5, 5]), generator.choice([0, 0, 1, 2])

    def draw_fault(kinds: tuple[FaultKind, ...], latest_time: float) -> ReplicaFault:
        return ReplicaFault(
            kind=generator.choice(kinds),
            time=generator.uniform(FAULT_START_S, latest_time),
            duration_s=0.02 * 300 ** generator.random(),
            targets_leader=generator.random() < 0.5,
            event_count=generator.randrange(14 * voter_count) if generator.random() < 0.6 else None,
        )

    if seed % 5 == 0:
        fault = draw_fault(SINGLE_FAULT_KINDS, FAULT_START_S + 1)
        return ReplicaSchedule(
            seed, 3, reader_count, (fault,), fault_end=10.0, has_single_fault=True
        )
    if seed % 10 == 3:
        fault = replace(draw_fault(PARTIAL_FAULT_KINDS, FAULT_START_S + 1), duration_s=7.0)
        return ReplicaSchedule(
            seed, 3, reader_count, (fault,), fault_end=12.0, has_single_fault=True
        )
    if seed % 10 >= 8:
        fault = replace(draw_fault(("lose_entries",), 8.0), duration_s=generator.uniform(2, 9))
        kinds = FAULT_KINDS if seed % 10 == 9 else ROLLBACK_KINDS
        others = (draw_fault(kinds, 18.0) for _ in range(generator.randint(0, 12)))
        return ReplicaSchedule(seed, 3, reader_count, (fault, *others), fault_end=20.0)
    kinds = tuple(generator.sample(FAULT_KINDS, generator.randint(2, 9)))
    faults = [draw_fault(kinds, 18.0) for _ in range(generator.randint(3, 24))]
    if generator.random() < 0.2:
        faults.append(
            ReplicaFault(generator.choice(kinds), generator.uniform(0.8, 1.3), 1.0, True, None)
        )
    return ReplicaSchedule(
        seed,
        voter_count,
        reader_count,
        tuple(faults),
        fault_end=20.0,
        mean_delay_s=generator.choice([0.0005, 0.005, 0.03]),
        mean_write_s=generator.choice([0.002, 0.02, 0.1]),
        loss_rate=generator.choice([0.0, 0.0, 0.02, 0.15]),
    )

"""The record of a run, and the check that every command that succeeded holds where it is asked."""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import pairwise

from verification.checks.findings import Finding

MAX_GAP_S = 5.0
# By the first part of a key. A token or an annotation holds from the moment of its success.
DELAYS_S = {"token": 0.0, "annotation": 0.0, "member": 1.0, "reading": 1.0, "block": 3.0}


@dataclass(frozen=True)
class Event:
    """A command that makes `key` present or absent, or an answer that shows it so."""

    key: str
    is_present: bool
    replica: str
    start: float
    end: float
    has_succeeded: bool = True


@dataclass(frozen=True)
class Fault:
    kind: str
    replica: str
    start: float
    end: float


@dataclass
class Record:
    commands: list[Event] = field(default_factory=list)  # those of one key do not overlap
    answers: list[Event] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    step_times: list[float] = field(default_factory=list)  # at which a higher step was served
    post_times: list[float] = field(default_factory=list)  # of acknowledgments
    problems: list[tuple[float, str, str]] = field(default_factory=list)  # time, code and subject


def check_record(record: Record) -> list[Finding]:
    return [*_check_answers(record), *_check_faults(record)]


def measure_gap(times: list[float], fault: Fault) -> float:
    inside = sorted(time for time in times if fault.start < time < fault.end)
    return max(later - earlier for earlier, later in pairwise([fault.start, *inside, fault.end]))


def _check_answers(record: Record) -> list[Finding]:
    findings = {kind: Finding("commands", f"each {kind} command holds") for kind in DELAYS_S}
    commands = defaultdict(list)
    for command in sorted(record.commands, key=lambda each: each.start):
        commands[command.key].append(command)
    for answer in record.answers:
        kind, earlier = answer.key.partition("/")[0], commands[answer.key]
        if not (count := bisect_left(earlier, answer.end, key=lambda each: each.start)):
            continue
        command = earlier[count - 1]
        if command.has_succeeded and command.end + DELAYS_S[kind] < answer.start:
            is_violated = answer.is_present != command.is_present
            findings[kind].add_results(answer.replica, [(command, answer)], [is_violated])
    return list(findings.values())


def _check_faults(record: Record) -> list[Finding]:
    """A rollback involves all three replicas, so the site must wait until it ends."""
    faults = [fault for fault in record.faults if fault.kind != "rollback"]
    findings = []
    for name, times in (("posts", record.post_times), ("training", record.step_times)):
        finding = Finding("commands", f"{name} continue within {MAX_GAP_S:g} s of a fault")
        finding.add_results("", faults, [measure_gap(times, each) > MAX_GAP_S for each in faults])
        findings.append(finding)
    finding = Finding("commands", "a problem names the failed replica")
    finding.add_results("", faults, [not _is_reported(record, each) for each in faults])
    return [*findings, finding]


def _is_reported(record: Record, fault: Fault) -> bool:
    """A problem after the fault's end could be that of the recovery, or of the next fault."""
    return any(
        fault.start < time < fault.end and subject == fault.replica
        for time, _, subject in record.problems
    )

"""A condition that needs the operator's attention. docs/problems.md lists the codes.

Status, doctor, metrics, alerts and the dashboard all show one list of these. Read tokens see it,
so no field may contain a reading.
"""

import time
from collections.abc import Iterable, Sequence
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct
from msgspec.structs import replace

Severity = Literal[
    "critical",  # forecasts are not served, or data is not saved
    "warning",  # forecasts or training are degraded
    "info",  # expected in normal operation; raises no alert
]


class Problem(Struct, frozen=True):
    code: Annotated[str, Meta(description="The kind of problem; stable across releases")]
    severity: Annotated[Severity, Meta(description="info raises no alert")]
    message: Annotated[str, Meta(description="What is wrong")]
    remedy: Annotated[str, Meta(description="What the operator can do")]
    subject: Annotated[str, Meta(description="The neighbor or replica concerned, if any")] = ""
    since: Annotated[
        int | None, Meta(description="When this process first noticed it, in Unix seconds")
    ] = None


class ProblemClock:
    """Remembers when each problem appeared. It must see the whole list regularly."""

    def __init__(self, is_replay: bool) -> None:
        self._is_replay = is_replay  # then times are data times, like the forecast's origin
        self._starts: dict[tuple[str, str], int] = {}  # by code and subject

    def add_start_times(self, problems: Iterable[Problem], origin: int) -> list[Problem]:
        now, previous, self._starts = (
            origin if self._is_replay else int(time.time()),
            self._starts,
            {},
        )
        result = []
        for problem in problems:
            key = problem.code, problem.subject
            self._starts[key] = problem.since or previous.get(key) or now
            result.append(replace(problem, since=self._starts[key] or None))
        return result


def join_names(names: Sequence[str], max_count: int) -> str:
    """Return the first `max_count` of `names`, followed by the number of the others."""
    listed = ", ".join(names[:max_count])
    return f"{listed} and {len(names) - max_count:,} more" if len(names) > max_count else listed


def sort_problems(problems: Iterable[Problem]) -> list[Problem]:
    """Return `problems` in order of decreasing severity."""
    return sorted(problems, key=lambda problem: get_args(Severity).index(problem.severity))

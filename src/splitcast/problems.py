"""A condition that needs the operator's attention. docs/problems.md lists the codes.

Status, doctor, metrics, alerts and the dashboard all show one list of these. Read tokens see it,
so no field may contain a reading.
"""

from collections.abc import Callable, Iterable
from typing import Literal, get_args

from msgspec import Struct

Severity = Literal[
    "critical",  # forecasts are not served, or data is not saved
    "warning",  # forecasts or training are degraded
    "info",  # expected in normal operation; raises no alert
]


class Problem(Struct, frozen=True):
    code: str  # stable across releases
    severity: Severity
    message: str  # what is wrong, in the operator's terms
    remedy: str
    subject: str = ""  # distinguishes problems with the same code, such as a neighbor's site_id


# Runs on the event loop for each status request, so it must not block.
ProblemSource = Callable[[], Iterable[Problem]]


def sort_problems(problems: Iterable[Problem]) -> list[Problem]:
    """Return `problems` in order of decreasing severity."""
    return sorted(problems, key=lambda problem: get_args(Severity).index(problem.severity))

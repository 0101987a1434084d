"""A condition that needs the operator's attention. docs/problems.md lists the codes.

Status, doctor, metrics, alerts and the dashboard all show one list of these. Read tokens see it,
so no field may contain a reading.
"""

from collections.abc import Iterable
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct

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


def sort_problems(problems: Iterable[Problem]) -> list[Problem]:
    """Return `problems` in order of decreasing severity."""
    return sorted(problems, key=lambda problem: get_args(Severity).index(problem.severity))

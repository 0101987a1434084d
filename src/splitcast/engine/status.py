"""The body of `GET /v1/status`."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from splitcast.engine.forecast import Mode
from splitcast.problems import Problem, sort_problems

NeighborState = Literal[
    "fresh",  # its embedding is usable
    "silent",  # no frame since this process started
    "recovering",  # connected, not serving yet
    "stale",  # its newest embedding is too old
    "clock_ignored",  # its region clock is fast, erratic or out of range
    "wall_clock_skew",  # the two wall clocks differ by more than one interval
]
ConnectionState = Literal[
    "connected",
    "unreachable",
    "certificate_rejected",
    "manifest_mismatch",
    "version_mismatch",
    "outdated_epoch",
    "duplicate_identity",
    "not_approved",
]


class NeighborStatus(Struct, kw_only=True):
    state: NeighborState
    step: int | None  # tag of its newest live embedding
    staleness: int | None  # clock_step - step
    wall_clock_skew_s: float | None
    gradients_applied: int
    connection: ConnectionState = "connected"
    connection_error: str | None = None
    bytes_sent: int = 0


class SiteStatus(Struct, kw_only=True):
    site_id: str
    serving: bool
    problems: list[str] = []  # the messages of problem_details, without the severity "info"
    problem_details: list[Problem] = []  # most severe first
    mode: Mode | None
    step: int
    clock_step: int
    update_count: int
    gradients_applied: int
    incarnation: str
    model_id: str
    loss: float | None
    origin: int  # Unix seconds
    latest_reading: int | None  # Unix seconds
    drop_counts: dict[str, int]  # by reason, since this process started
    neighbors: dict[str, NeighborStatus]
    peer_budget_bytes_per_s: int
    peer_bytes_sent: int = 0  # wire bytes, since this process started
    errors: dict[str, list[float | None]] = {}  # running MAE per predictor and horizon
    commit_time_s: float = 0.0
    flagged_detectors: dict[str, int] = {}
    accepted_rows: int = 0
    rejected_rows: dict[str, int] = {}
    overwritten_readings: int = 0

    def add_problems(self, problems: Iterable[Problem]) -> None:
        self.problem_details = sort_problems([*self.problem_details, *problems])
        self.problems = [item.message for item in self.problem_details if item.severity != "info"]

"""The body of `GET /v1/status`."""

from collections.abc import Iterable
from typing import Annotated, Literal

from msgspec import Meta, Struct

from splitcast.schema.forecast_schema import Mode
from splitcast.schema.problems import Problem, sort_problems
from splitcast.schema.replication_status import ReplicationStatus

NeighborState = Literal[
    "fresh",  # its embedding is usable
    "silent",  # no frame since this process started
    "recovering",  # connected, not serving yet
    "stale",  # its newest embedding is too old
    "flapping",  # its embedding is usable, but has repeatedly been too old
    "clock_ignored",  # its region clock is fast, erratic or out of range
    "duplicate_identity",  # a second process of either site is being refused; the edge works
    "layout_mismatch",  # the two manifests agree on the detectors of none of its slots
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
    state: Annotated[
        NeighborState, Meta(description="fresh if its embedding is usable, else why not")
    ]
    step: Annotated[int | None, Meta(description="The step of its newest live embedding")]
    staleness: Annotated[int | None, Meta(description="clock_step minus step")]
    wall_clock_skew_s: Annotated[
        float | None, Meta(description="Its wall clock minus the local one")
    ]
    gradients_applied: Annotated[int, Meta(description="Its gradients that this site has applied")]
    connection: Annotated[ConnectionState, Meta(description="The state of the connection")] = (
        "connected"
    )
    connection_error: Annotated[str | None, Meta(description="Why the connection last failed")] = (
        None
    )
    bytes_sent: Annotated[int, Meta(description="Wire bytes sent to it since the start")] = 0
    manifest_revision: Annotated[int, Meta(description="The revision that it has joined")] = 0
    removal_revision: Annotated[
        int, Meta(description="The last revision in its manifest that removed a recipient")
    ] = 0
    release: Annotated[str | None, Meta(description="Its release of splitcast")] = None
    weights_id: Annotated[str | None, Meta(description="Identifies its pretrained weights")] = None
    is_empty: Annotated[
        bool, Meta(description="Its newest embedding has no slot, so forecasts do not use it")
    ] = False
    mismatched_slots: Annotated[
        int,
        Meta(description="Its slots whose detectors differ between the two manifests"),
    ] = 0
    frame_interval: Annotated[int, Meta(description="Steps between frames on this edge")] = 1
    batch_interval: Annotated[int, Meta(description="Steps between gradients on this edge")] = 1


class SiteStatus(Struct, kw_only=True):
    site_id: Annotated[str, Meta(description="This site")]
    serving: Annotated[bool, Meta(description="Whether forecasts are served")]
    problems: Annotated[list[str], Meta(description="The messages of the problems above info")] = []
    problem_details: Annotated[
        list[Problem], Meta(description="All problems, most severe first")
    ] = []
    mode: Annotated[Mode | None, Meta(description="The mode of the current forecast")]
    step: Annotated[int, Meta(description="The last saved step")]
    clock_step: Annotated[int, Meta(description="The current step of the region clock")]
    update_count: Annotated[int, Meta(description="Saved optimizer updates")]
    gradients_applied: Annotated[int, Meta(description="Neighbor gradients applied")]
    incarnation: Annotated[str, Meta(description="A random id that changes at each start")]
    model_id: Annotated[str, Meta(description="A random id that changes if the weights are lost")]
    release: Annotated[str, Meta(description="The running release of splitcast")] = ""
    weights_id: Annotated[str, Meta(description="Identifies the pretrained weights")] = ""
    loss: Annotated[float | None, Meta(description="The loss of the last batch, to 2 digits")]
    origin: Annotated[int, Meta(description="The forecast origin, in Unix seconds")]
    latest_reading: Annotated[
        int | None, Meta(description="The newest reading's time, in Unix seconds")
    ]
    drop_counts: Annotated[
        dict[str, int], Meta(description="Messages dropped since the start, by reason")
    ]
    neighbors: Annotated[dict[str, NeighborStatus], Meta(description="By site_id")]
    peer_budget_bytes_per_s: Annotated[int, Meta(description="The limit on outbound peer traffic")]
    peer_bytes_sent: Annotated[
        int, Meta(description="Wire bytes sent to neighbors since the start")
    ] = 0
    errors: Annotated[
        dict[str, list[float | None]],
        Meta(description="MAE per predictor and horizon of the last 3 hours; null unless current"),
    ] = {}
    commit_time_s: Annotated[float, Meta(description="Time spent saving steps since the start")] = (
        0.0
    )
    manifest_revision: Annotated[int, Meta(description="The revision of the joined manifest")] = 0
    manifest_digest: Annotated[str, Meta(description="Identifies the site's part of it")] = ""
    flagged_detectors: Annotated[dict[str, int], Meta(description="Detector counts by flag")] = {}
    masked_readings: Annotated[
        dict[str, int], Meta(description="Of the last 24 hours, by cause")
    ] = {}
    accepted_rows: Annotated[int, Meta(description="Posted rows accepted since the start")] = 0
    rejected_rows: Annotated[
        dict[str, int], Meta(description="Posted rows rejected, by cause")
    ] = {}
    overwritten_readings: Annotated[int, Meta(description="Stored readings that posts changed")] = 0
    server_count: Annotated[int, Meta(description="Server processes that answer requests")] = 1
    open_connections: Annotated[int, Meta(description="API connections of all of them")] = 0
    replication: Annotated[
        ReplicationStatus | None, Meta(description="Roles and lag; null without replicas")
    ] = None

    def add_problems(self, problems: Iterable[Problem]) -> None:
        self.problem_details = sort_problems([*self.problem_details, *problems])
        self.problems = [item.message for item in self.problem_details if item.severity != "info"]

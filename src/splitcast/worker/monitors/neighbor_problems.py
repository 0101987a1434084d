"""Why a neighbor's embedding is missing, in the operator's terms."""

from collections.abc import Iterator
from typing import NamedTuple

from splitcast.schema.problems import Problem, Severity
from splitcast.schema.status import SiteStatus


class NeighborCause(NamedTuple):
    severity: Severity
    condition: str
    remedy: str


# By connection state or neighbor state. Neighbors stop and start routinely, so that is "info".
CAUSES = {
    "unreachable": NeighborCause(
        "info",
        "is unreachable",
        "check that it is running, its advertised address, and the firewalls",
    ),
    "not_approved": NeighborCause(
        "info",
        "is blocked or not approved",
        "approve it with `splitcast site approve`, or use `site unblock`",
    ),
    "certificate_rejected": NeighborCause(
        "warning",
        "and this site do not accept each other's certificates",
        "both sites must join the same manifest and approve each other",
    ),
    "manifest_mismatch": NeighborCause(
        "warning",
        "has other region parameters",
        "both sites must join the same manifest",
    ),
    "version_mismatch": NeighborCause(
        "warning",
        "runs a release with another wire format",
        "upgrade the older site; until then both serve without this edge",
    ),
    "outdated_epoch": NeighborCause(
        "warning",
        "or this site is a replica that was replaced as trainer",
        "stop the replica that was replaced, or recover the site with a higher epoch",
    ),
    "duplicate_identity": NeighborCause(
        "warning",
        "or this site runs twice",
        "two processes use one site's key; stop the copy",
    ),
    "layout_mismatch": NeighborCause(
        "warning",
        "is not used, because it has other detectors or links for the two sites, "
        "or another `[model] group_size`",
        "both sites must join the same manifest, and set the same `group_size`",
    ),
    "wall_clock_skew": NeighborCause(
        "warning",
        "has a wall clock that differs from the local one by {skew_s} s, more than one interval",
        "enable NTP on both hosts",
    ),
    "clock_ignored": NeighborCause(
        "warning",
        "has a region clock that is fast, erratic or out of range",
        "ask its operator to check the host's clock and to restart the site",
    ),
    "silent": NeighborCause("info", "has sent nothing yet", "wait a few seconds"),
    "recovering": NeighborCause(
        "info", "is connected but not serving yet", "wait, or ask its operator"
    ),
    "flapping": NeighborCause(
        "info",
        "is not used until its embeddings arrive steadily",
        "give this site more CPU time, or ask its operator: it or its link is slow",
    ),
    "empty": NeighborCause(
        "info",
        "is not used, because its embedding is empty",
        "ask its operator: it needs 3 working detectors with a day of readings, "
        "and may be withholding its embeddings after a restore",
    ),
    "stale": NeighborCause(
        "info",
        "sends no fresh embedding",
        "ask its operator: it is paused, overloaded or unable to save steps, or the link is slow; "
        "it also happens if the region's step period is over 7 minutes",
    ),
}


def list_neighbor_problems(status: SiteStatus) -> Iterator[Problem]:
    for neighbor_id, neighbor in status.neighbors.items():
        cause: str = neighbor.state if neighbor.connection == "connected" else neighbor.connection
        has_other_weights = neighbor.weights_id not in (None, status.weights_id)
        if cause == "fresh" and neighbor.is_empty:
            cause = "empty"
        if cause in CAUSES and not (cause == "stale" and has_other_weights):
            severity, condition, remedy = CAUSES[cause]
            message = (
                f"neighbor {neighbor_id} {condition.format(skew_s=neighbor.wall_clock_skew_s)}"
            )
            yield Problem(f"neighbor_{cause}", severity, message, remedy, neighbor_id)
        if neighbor.release not in (None, status.release):
            message = (
                f"neighbor {neighbor_id} runs release {neighbor.release}, "
                f"and this site {status.release}"
            )
            remedy = "upgrade the older site; the edge works meanwhile"
            yield Problem("neighbor_release_mismatch", "warning", message, remedy, neighbor_id)
        if has_other_weights:
            message = (
                f"neighbor {neighbor_id} has the pretrained weights {neighbor.weights_id}, and "
                f"this site {status.weights_id}, so it is not used"
            )
            remedy = "both sites must run the same release, with the same `[model] weights`"
            yield Problem("neighbor_weights_mismatch", "warning", message, remedy, neighbor_id)


def list_manifest_problems(status: SiteStatus) -> Iterator[Problem]:
    """Only a removal is a warning: most revisions concern a few sites, which fail to connect."""
    own_revision = status.manifest_revision
    newer = {
        key: item for key, item in status.neighbors.items() if item.manifest_revision > own_revision
    }
    if not newer:
        return
    neighbor_id = max(newer, key=lambda key: newer[key].manifest_revision)
    message = (
        f"neighbor {neighbor_id} has joined manifest revision "
        f"{newer[neighbor_id].manifest_revision}, and this site revision {own_revision}"
    )
    has_removal = newer[neighbor_id].removal_revision > own_revision
    if has_removal:
        message += "; the newer one removes a recipient, which may still get this site's embeddings"
    remedy = "get the current manifest from its maintainer, and run `splitcast site join`"
    yield Problem("manifest_outdated", "warning" if has_removal else "info", message, remedy)

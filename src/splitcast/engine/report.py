"""Describes an engine's state for the operator."""

from collections.abc import Iterator

from splitcast import __version__
from splitcast.engine.engine import Engine
from splitcast.engine.neighbor import Neighbor
from splitcast.protocol.quantization import has_slots
from splitcast.protocol.rates import MIN_COMPLETE_RATES, compute_required_budget
from splitcast.schema.instant import Instant
from splitcast.schema.problems import Problem
from splitcast.schema.status import NeighborState, NeighborStatus, SiteStatus


def build_status(engine: Engine, now: Instant) -> SiteStatus:
    forecast = engine.serving_publisher.get_forecast(now.monotonic, now.wall, keeps_readings=True)
    checkpoint = engine.served_checkpoint
    clock_step = engine.clock.get_step(now.monotonic)
    origin = engine.publisher.get_origin(now.wall)
    neighbors, edges = {}, engine.exchange.outbox.edges
    messages = [neighbor.live_message for neighbor in engine.neighbors.values()]
    expiry_times = engine.publisher.list_expiry_times(messages, checkpoint.step, origin)
    region_time = engine.clock.get_time(now.monotonic)
    for (neighbor_id, neighbor), time in zip(engine.neighbors.items(), expiry_times, strict=True):
        message, terms = neighbor.live_message, neighbor.terms
        neighbors[neighbor_id] = NeighborStatus(
            state=_classify_neighbor(neighbor, is_usable=time > region_time),
            step=message.step if message else None,
            staleness=clock_step - message.step if message else None,
            wall_clock_skew_s=round(neighbor.wall_clock_skew_s, 1) if neighbor.frame else None,
            gradients_applied=checkpoint.gradient_counts.get(neighbor_id, 0),
            manifest_revision=terms.manifest_revision if terms else 0,
            removal_revision=terms.removal_revision if terms else 0,
            release=neighbor.release,
            weights_id=f"{terms.weights_id:016x}" if terms else None,
            is_empty=bool(message and not has_slots(message.payload)),
            mismatched_slots=neighbor.mismatched_slot_count,
            frame_interval=edges[neighbor_id].rates.frame_interval,
            batch_interval=edges[neighbor_id].rates.batch_interval,
        )
    status = SiteStatus(
        site_id=engine.site_id,
        serving=forecast is not None,
        mode=forecast.mode if forecast else None,
        step=checkpoint.step,
        clock_step=clock_step,
        update_count=checkpoint.update_count,
        gradients_applied=sum(checkpoint.gradient_counts.values()),
        incarnation=f"{engine.incarnation:016x}",
        model_id=f"{checkpoint.model_id:016x}",
        release=__version__,
        weights_id=f"{engine.weights_id:016x}",
        # A read token gets it, and a small site's batch may have a single label.
        loss=engine.loss and float(f"{engine.loss:.2g}"),
        origin=origin,
        latest_reading=engine.history.latest_timestamp,
        drop_counts=dict(engine.exchange.drop_counts),
        neighbors=neighbors,
        peer_budget_bytes_per_s=engine.options.budget_bytes_per_s,
    )
    status.add_problems(_list_problems(engine))
    return status


def _classify_neighbor(neighbor: Neighbor, is_usable: bool) -> NeighborState:
    if neighbor.has_wall_clock_skew:
        return "wall_clock_skew"
    if neighbor.has_duplicate or (neighbor.frame and neighbor.frame.has_duplicate):
        return "duplicate_identity"
    if neighbor.has_other_layout:
        return "layout_mismatch"
    if is_usable:
        return "flapping" if neighbor.admission.is_flapping else "fresh"
    if neighbor.is_clock_ignored:
        return "clock_ignored"
    if neighbor.frame is None:
        return "silent"
    return "stale" if neighbor.frame.serving else "recovering"


def _list_problems(engine: Engine) -> Iterator[Problem]:
    if not engine.recovery.is_complete:
        yield Problem("recovering", "critical", *engine.recovery.describe_wait())
    if commit_error := engine.commit_error:
        message = f"training is suspended: {commit_error}"
        yield Problem("training_suspended", "critical", message, "free or replace the disk")
    history, is_restricted = engine.history, engine.neighbors and engine.options.model.low_count
    if is_restricted and history.latest_timestamp and not history.has_quantity("flow"):
        message = (
            "the readings have no flows, so this site sends only coarse embeddings and no gradients"
        )
        remedy = "post flows too, or set `[model] low_count = 0` if all of the roads are busy"
        yield Problem("sharing_restricted", "info", message, remedy)
    degree, rates = len(engine.neighbors), engine.exchange.rates
    if rates.batch_interval > MIN_COMPLETE_RATES.batch_interval:
        budget = compute_required_budget(
            degree, MIN_COMPLETE_RATES, engine.clock.step_period_s, engine.exchange.ipv6_share
        )
        message = (
            f"the byte budget is too small for {degree} neighbors: each edge trains on one batch "
            f"in {rates.batch_interval} steps, and renews its inputs every {rates.frame_interval}"
        )
        remedy = f"raise `peer_budget_bytes_per_s` to at least {budget}"
        yield Problem("peer_budget_too_small", "warning", message, remedy)
    elif engine.exchange.outbox.saturation > 0.5:
        message = "most steps drop peer messages, which do not fit the byte budget"
        remedy = "raise `peer_budget_bytes_per_s` to apply more gradients"
        yield Problem("peer_budget_saturated", "info", message, remedy)

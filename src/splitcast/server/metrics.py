"""The Prometheus view of the site's status. No metric holds a reading or a forecast."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import TypeVar, get_args

from prometheus_client import ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.metrics import Gauge
from prometheus_client.registry import Collector, CollectorRegistry

from splitcast.http.limits import ApiCounters
from splitcast.http.responses import encode_response
from splitcast.schema.forecast_schema import Mode
from splitcast.schema.quantities import HORIZONS_MIN
from splitcast.schema.replication_status import ReplicationStatus
from splitcast.schema.status import NeighborStatus, SiteStatus
from splitcast.server.site_endpoints import ServerUsage

_CONTENT_TYPE = b"text/plain; version=0.0.4; charset=utf-8"
_NEIGHBOR_METRICS: dict[str, tuple[str, Callable[[NeighborStatus], float | None]]] = {
    "fresh": ("1 if its embedding is usable", lambda entry: entry.state == "fresh"),
    "connected": ("1 if it is connected", lambda entry: entry.connection == "connected"),
    "staleness_steps": ("Age of its newest embedding", lambda entry: entry.staleness),
    "wall_clock_skew_seconds": ("Wall clock offset", lambda entry: entry.wall_clock_skew_s),
    "gradients_applied_total": ("Its gradients applied", lambda entry: entry.gradients_applied),
    "bytes_sent_total": ("Wire bytes sent to it", lambda entry: entry.bytes_sent),
}
_Labels = TypeVar("_Labels", bound=tuple[str, ...])


def encode_metrics_response(
    status: SiteStatus, usage: ServerUsage, worker_pid: int | None, step_period_s: float
) -> bytes:
    registry = CollectorRegistry()
    registry.register(_StatusCollector(status, usage))
    gauge = Gauge("splitcast_step_period_seconds", "Time between steps", registry=registry)
    gauge.set(step_period_s)
    ProcessCollector(registry=registry)
    if worker_pid:
        ProcessCollector("splitcast_worker", lambda: worker_pid, registry=registry)
    return encode_response(generate_latest(registry), content_type=_CONTENT_TYPE)


class _StatusCollector(Collector):
    def __init__(self, status: SiteStatus, usage: ServerUsage) -> None:
        self._status = status
        self._usage = usage

    def collect(self) -> Iterable[Metric]:
        yield from _collect_site_metrics(self._status)
        yield from _collect_neighbor_metrics(self._status)
        if self._status.replication:
            yield from _collect_replica_metrics(self._status.replication)
        yield from _collect_http_metrics(self._usage.counters)
        cpu_time = {(): self._usage.cpu_time_s}
        yield _build_metric("server_cpu_seconds_total", "Of all server processes", [], cpu_time)


def _collect_site_metrics(status: SiteStatus) -> Iterator[Metric]:
    for name, documentation, value in [
        ("serving", "1 if forecasts are served", status.serving),
        ("problems", "Problems listed by /v1/status", len(status.problems)),
        ("servers", "Server processes", status.server_count),
        ("step", "Last saved step", status.step),
        ("clock_step", "Current step of the region clock", status.clock_step),
        ("updates_total", "Saved optimizer updates", status.update_count),
        ("gradients_applied_total", "Neighbor gradients applied", status.gradients_applied),
        ("training_loss", "Loss of the last batch", status.loss),
        ("origin_timestamp_seconds", "Current forecast origin", status.origin),
        ("latest_reading_timestamp_seconds", "Newest reading", status.latest_reading),
        ("peer_bytes_sent_total", "Wire bytes sent to neighbors", status.peer_bytes_sent),
        ("peer_budget_bytes_per_second", "Peer traffic limit", status.peer_budget_bytes_per_s),
        ("commit_seconds_total", "Time spent saving steps", status.commit_time_s),
        ("accepted_rows_total", "Posted rows that were accepted", status.accepted_rows),
        (
            "overwritten_readings_total",
            "Stored readings that posts changed",
            status.overwritten_readings,
        ),
    ]:
        yield _build_metric(name, documentation, [], {(): value})
    modes = {(mode,): mode == status.mode for mode in get_args(Mode)}
    yield _build_metric("mode", "1 for the current forecast mode", ["mode"], modes)
    problems = {(item.code, item.severity, item.subject): 1 for item in status.problem_details}
    labels = ["code", "severity", "subject"]
    yield _build_metric("problem", "1 for each current problem", labels, problems)
    for name, documentation, label, counts in [
        ("drops_total", "Dropped peer messages", "reason", status.drop_counts),
        ("rejected_rows_total", "Posted rows that were rejected", "cause", status.rejected_rows),
        (
            "masked_readings",
            "Masked readings of the last 24 hours",
            "cause",
            status.masked_readings,
        ),
        ("flagged_detectors", "Detectors that have a flag", "flag", status.flagged_detectors),
    ]:
        values = {(key,): count for key, count in counts.items()}
        yield _build_metric(name, documentation, [label], values)
    errors = {
        (predictor, str(horizon)): error
        for predictor, horizon_errors in status.errors.items()
        for horizon, error in zip(HORIZONS_MIN, horizon_errors, strict=True)
    }
    labels = ["predictor", "horizon_min"]
    yield _build_metric("forecast_mae", "Running mean absolute error", labels, errors)


def _collect_neighbor_metrics(status: SiteStatus) -> Iterator[Metric]:
    for name, (documentation, get_value) in _NEIGHBOR_METRICS.items():
        values = {(site_id,): get_value(entry) for site_id, entry in status.neighbors.items()}
        yield _build_metric(f"neighbor_{name}", documentation, ["neighbor"], values)


def _collect_replica_metrics(status: ReplicationStatus) -> Iterator[Metric]:
    for name, documentation, value in [
        ("trainer", "1 if this replica is the trainer", status.role == "trainer"),
        # Without its upper 32 bits, with which a float would not resolve one election.
        ("epoch", "Rises with every election since `replica recover`", status.epoch % (1 << 32)),
        ("bytes_sent_total", "Bytes sent to other replicas", status.bytes_sent),
    ]:
        yield _build_metric(f"replica_{name}", documentation, [], {(): value})
    lags = {(name,): member.lag_entries for name, member in status.replicas.items()}
    yield _build_metric("replica_lag_entries", "Committed entries that it lacks", ["replica"], lags)


def _collect_http_metrics(counters: ApiCounters) -> Iterator[Metric]:
    # An alert sees the first 507 only as an increase from 0.
    counts = {507: 0} | dict(counters.responses_by_status)
    counts[200] = counts.get(200, 0) + counters.cached_request_count
    responses = {(str(code),): count for code, count in counts.items()}
    yield _build_metric("http_responses_total", "HTTP responses", ["code"], responses)
    aborts = {(reason,): count for reason, count in counters.aborts_by_reason.items()}
    yield _build_metric("http_aborts_total", "Connections aborted at a limit", ["reason"], aborts)
    connections = {(): counters.open_connections}
    yield _build_metric("http_connections", "Open API connections", [], connections)


def _build_metric(
    name: str,
    documentation: str,
    label_names: list[str],
    values_by_labels: Mapping[_Labels, float | None],
) -> Metric:
    family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = family_type(f"splitcast_{name}", documentation, labels=label_names)
    for labels, value in values_by_labels.items():
        if value is not None:
            family.add_metric(labels, value)
    return family

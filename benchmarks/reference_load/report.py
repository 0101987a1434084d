"""Compare the figures with the service level and the performance targets."""

import math
import operator
from typing import NamedTuple

from benchmarks.reference_load.freshness import FRESHNESS_LIMIT_S

COMPARISONS = {"<=": operator.le, ">=": operator.ge}


class Row(NamedTuple):
    label: str
    key: str
    template: str
    comparison: str = ""
    limit: float = 0.0

    def is_met(self, figures: dict) -> bool:
        value = figures[self.key]
        return value is not None and bool(COMPARISONS[self.comparison](value, self.limit))


SERVICE_LEVEL = [
    Row("p99 from scheduled send time", "p99_ms", "{:.2f} ms", "<=", 10),
    Row("errors", "error_fraction", "{:.4%}", "<=", 0.0001),
    Row("saved updates, slowest site", "slowest_site_update_fraction", "{:.1%}", ">=", 0.95),
    Row("neighbors used in forecasts", "neighbor_use_fraction", "{:.2%}", ">=", 0.97),
    Row("scheduled gradients applied", "gradient_fraction", "{:.1%}", ">=", 0.9),
    Row(
        "acknowledgment to forecast, worst probe",
        "max_freshness_s",
        "{:.2f} s",
        "<=",
        FRESHNESS_LIMIT_S,
    ),
    Row("violations of P3-P5 in responses", "violation_count", "{:.0f}", "<=", 0),
    Row("sites that are not serving", "failed_site_count", "{:,}", "<=", 0),
]
NATIONAL_SERVICE_LEVEL = [
    *(row for row in SERVICE_LEVEL if row.key not in ("gradient_fraction", "violation_count")),
    Row("violations of P1-P6, responses and logs", "violation_count", "{:.0f}", "<=", 0),
    Row("peer traffic by own count, maximum", "max_peer_bytes_per_s", "{:,.0f} B/s", "<=", 50_000),
    Row("p99 for a whole large site", "whole_site_p99_ms", "{:.2f} ms", "<=", 100),
    Row("neighbors used, worst site", "min_site_neighbor_use_fraction", "{:.2%}", ">=", 0.9),
    Row("distinct batches, worst edge", "min_edge_batches_per_min", "{:.1f}/min", ">=", 12),
    Row("distinct batches, worst detector", "min_detector_batches_per_min", "{:.1f}/min", ">=", 12),
    Row("hub's connections open, minimum", "hub_connection_fraction", "{:.1%}", ">=", 0.99),
    Row("posts that failed", "failed_post_count", "{:,}", "<=", 0),
    Row("adding or retiring a detector, slowest", "max_detector_change_s", "{:.1f} s", "<=", 10),
    Row("a city's missed hours, until stored", "backfill_s", "{:.1f} s", "<=", math.inf),
]
SECTIONS = {
    "Requests": [
        Row("sent and checked", "request_count", "{:,}"),
        Row("p50", "p50_ms", "{:.2f} ms"),
        Row("p99.9", "p999_ms", "{:.2f} ms"),
        Row("maximum", "max_ms", "{:.2f} ms"),
        Row("p99 of the worst site", "worst_site_p99_ms", "{:.2f} ms"),
        Row("p99 during the surge", "surge_p99_ms", "{:.2f} ms"),
        Row("errors during the surge", "surge_error_count", "{:,}"),
        Row("correct answers during the surge", "surge_answer_count", "{:,}"),
        Row("neighbors used during the surge", "surge_neighbor_use_fraction", "{:.2%}", ">=", 0.9),
        Row("slowest status request", "max_status_s", "{:.3f} s", "<=", 1),
        Row("post to forecast, worst probe", "max_post_to_forecast_s", "{:.2f} s", "<=", 5),
    ],
    "Feed": [
        Row("posts", "post_count", "{:,}"),
        Row("accepted by the hub", "hub_posts_per_min", "{:.0f}/min"),
        Row("slowest post", "max_post_s", "{:.2f} s"),
    ],
    "Training": [
        Row("saved updates of all sites", "updates_per_s", "{:.0f}/s"),
        Row("gradients applied, of those updates", "gradient_fraction_of_updates", "{:.1%}"),
    ],
    "Resources": [
        Row("cores used by site processes", "cores_used", "{:.2f}", "<=", 4),
        Row("of these, by the servers", "server_cores_used", "{:.2f}"),
        Row("busy site CPUs, all processes and kernel", "busy_site_cores", "{:.2f}"),
        Row("cores used without requests", "idle_cores_used", "{:.2f}"),
        Row(
            "CPU per saved update, without requests",
            "idle_cpu_ms_per_update",
            "{:.2f} ms",
            "<=",
            2.5,
        ),
        Row("CPU per saved update, with requests", "cpu_ms_per_update", "{:.2f} ms"),
        Row("disk writes per site", "written_gb_per_day", "{:.1f} GB/day"),
        Row("PSS per site, mean", "mean_pss_mb", "{:.1f} MB"),
        Row("PSS per site, maximum", "max_pss_mb", "{:.1f} MB", "<=", 75),
        Row("peer traffic by own count, mean", "mean_peer_bytes_per_s", "{:,.0f} B/s"),
        Row(
            "peer traffic by own count, maximum",
            "max_peer_bytes_per_s",
            "{:,.0f} B/s",
            "<=",
            50_000,
        ),
    ],
    "Start": [
        Row("region create", "creation_s", "{:.1f} s", "<=", 60),
        Row("cluster up until all joint", "all_joint_s", "{:.1f} s", "<=", 30),
        Row("kill until all serve", "restart_serving_s", "{:.1f} s", "<=", 5),
        Row("kill until all are joint", "restart_joint_s", "{:.1f} s", "<=", 10),
    ],
    "Load generator": [
        Row("requests submitted over 1 ms late", "generator_late_fraction", "{:.3%}", "<=", 0.005),
        Row("CPU of its busiest process", "generator_cpu_utilization", "{:.0%}", "<=", 0.8),
    ],
}


def get_service_level(is_national: bool) -> list[Row]:
    return NATIONAL_SERVICE_LEVEL if is_national else SERVICE_LEVEL


def meets_service_level(figures: dict, is_national: bool = False) -> bool:
    return all(row.is_met(figures) for row in get_service_level(is_national))


def format_row(row: Row, figures: dict) -> str:
    value = figures[row.key]
    line = f"  {row.label:<42}{'no result' if value is None else row.template.format(value):>14}"
    if row.comparison:
        result = "pass" if row.is_met(figures) else "FAIL"
        line += f"  {result}  ({row.comparison} {row.template.format(row.limit)})"
    return line


def format_table(figures: dict, is_national: bool = False) -> str:
    lines = []
    for title, rows in ({"Service level": get_service_level(is_national)} | SECTIONS).items():
        if is_national and title in ("Resources", "Start"):  # those targets are for equal sites
            rows = [row._replace(comparison="") for row in rows]
        if section := [format_row(row, figures) for row in rows if row.key in figures]:
            lines += [title, *section]
    probes = [f"late probe: {text}" for text in figures["late_probes"]]
    return "\n".join([*lines, *figures["violations"], *probes, *figures["notes"]])


def format_summary(figures: dict) -> str:
    return (
        "service_level={result} sites={site_count} rate={rate:.0f} site_cpus={site_cpu_count} "
        "cores={cores_used:.2f} p99_ms={p99_ms:.2f} errors={error_count} "
        "updates={slowest_site_update_fraction:.3f} update_cpu_ms={idle_cpu_ms_per_update:.2f} "
        "pss_mb={mean_pss_mb:.1f}"
    ).format(result="pass" if figures["service_level_met"] else "FAIL", **figures)

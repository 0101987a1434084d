"""Compare the figures with the service level and the performance targets."""

import operator
from typing import NamedTuple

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
    Row("acknowledgment to forecast, worst probe", "max_freshness_s", "{:.2f} s", "<=", 2),
    Row("violations of P3-P5 in responses", "violation_count", "{:.0f}", "<=", 0),
]
SECTIONS = {
    "Service level": SERVICE_LEVEL,
    "Requests": [
        Row("sent and checked", "request_count", "{:,}"),
        Row("p50", "p50_ms", "{:.2f} ms"),
        Row("p99.9", "p999_ms", "{:.2f} ms"),
        Row("maximum", "max_ms", "{:.2f} ms"),
        Row("p99 of the worst site", "worst_site_p99_ms", "{:.2f} ms"),
        Row("p99 during the surge", "surge_p99_ms", "{:.2f} ms"),
        Row("errors during the surge", "surge_error_count", "{:,}"),
        Row("slowest status request", "max_status_s", "{:.3f} s", "<=", 1),
        Row("post to forecast, worst probe", "max_post_to_forecast_s", "{:.2f} s", "<=", 5),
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


def meets_service_level(figures: dict) -> bool:
    return all(row.is_met(figures) for row in SERVICE_LEVEL)


def format_row(row: Row, figures: dict) -> str:
    value = figures[row.key]
    line = f"  {row.label:<42}{'timeout' if value is None else row.template.format(value):>14}"
    if row.comparison:
        result = "pass" if row.is_met(figures) else "FAIL"
        line += f"  {result}  ({row.comparison} {row.template.format(row.limit)})"
    return line


def format_table(figures: dict) -> str:
    lines = []
    for title, rows in SECTIONS.items():
        lines += [title, *(format_row(row, figures) for row in rows if row.key in figures)]
    return "\n".join([*lines, *figures["violations"]])


def format_summary(figures: dict) -> str:
    return (
        "service_level={result} sites={site_count} rate={rate:.0f} site_cpus={site_cpu_count} "
        "cores={cores_used:.2f} p99_ms={p99_ms:.2f} errors={error_count} "
        "updates={slowest_site_update_fraction:.3f} update_cpu_ms={idle_cpu_ms_per_update:.2f} "
        "pss_mb={mean_pss_mb:.1f}"
    ).format(result="pass" if figures["service_level_met"] else "FAIL", **figures)

"""The gain report: the error of the served forecasts against that of the fallback."""

import math
import textwrap
from datetime import UTC, datetime
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from splitcast.archive import scoring
from splitcast.archive.store import HOURLY_TOTALS, ArchiveStore
from splitcast.region.display_unit import get_display_unit
from splitcast.schema.quantities import HORIZONS_MIN
from splitcast.schema.region_parameters import RegionParameters
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.settings.site_configuration import SiteConfiguration

BLOCK_COUNT = 6
MIN_HOUR_COUNT = 12  # shorter blocks are correlated, which makes the interval too narrow
T_QUANTILE = 2.571  # Student's t, 97.5%, BLOCK_COUNT - 1 degrees of freedom
METHOD = (
    "Each served forecast is compared with the one that the same model made at the same moment, "
    "from the same readings, with every neighbor's input removed. That model was still trained "
    "with neighbors, so this measures their live input; it is not a comparison with a separately "
    "trained model. The error is the mean absolute error over all detectors and horizons, for one "
    "forecast in every 5 minutes (or interval, if longer), against readings that passed screening. "
    "An outage forecast is one for a detector that had not reported for 15 minutes (or 2 "
    "intervals, if longer); it counts once the reading that it predicts has arrived. A "
    "period counts each clock hour that has a scored forecast, even of one detector. The 95% "
    f"interval comes from the variation among {BLOCK_COUNT} consecutive blocks of the scored "
    "hours. The error of the congestion probability is its Brier score: the mean squared "
    "difference from 1 if the road was congested, and from 0 if not. The report contains no "
    "readings and no detector ids."
)
PERIODS = {  # name: (days, condition, title)
    "day": (1, scoring.ALL_FORECASTS, "Last 24 hours"),
    "week": (7, scoring.ALL_FORECASTS, "Last 7 days"),
    "month": (30, scoring.ALL_FORECASTS, "Last 30 days"),
    "outages": (30, scoring.OUTAGE_FORECASTS, "Detector outages in the last 30 days"),
}
CONGESTION_TITLE = "Congestion probability in the last 30 days"

GainResult = Literal["better", "worse", "no_measurable_difference", "too_little_data"]


class PeriodGain(Struct, kw_only=True):
    title: Annotated[str, Meta(description="The period, in words")]
    result: Annotated[GainResult, Meta(description="Where the interval lies relative to zero")]
    summary: Annotated[str, Meta(description="The result in one sentence")]
    hour_count: Annotated[int, Meta(description="Hours that have a scored forecast")]
    label_count: Annotated[int, Meta(description="Scored forecast values")]
    neighbor_percent: Annotated[
        float | None, Meta(description="Share of those that used at least one neighbor")
    ] = None
    served_mae: Annotated[float | None, Meta(description="Error of the served forecasts")] = None
    fallback_mae: Annotated[float | None, Meta(description="Error without neighbors")] = None
    gain_percent: Annotated[
        float | None, Meta(description="How much lower served_mae is than fallback_mae")
    ] = None
    interval_percent: Annotated[
        list[float] | None, Meta(description="The bounds of the 95% interval of gain_percent")
    ] = None
    gain_percent_by_horizon: Annotated[
        list[float | None] | None, Meta(description="gain_percent at each of horizons_min")
    ] = None


class GainReport(Struct, kw_only=True):
    site_id: Annotated[str, Meta(description="The site whose forecasts are scored")]
    end: Annotated[datetime, Meta(description="The end of all periods")]
    summary: Annotated[str, Meta(description="The sentence of the period with the most data")]
    unit: Annotated[str, Meta(description="The unit of the errors")]
    interval_s: Annotated[int, Meta(description="The reading interval")]
    horizons_min: Annotated[tuple[int, ...], Meta(description="The scored horizons")]
    peer_budget_bytes_per_s: Annotated[
        int, Meta(description="What the gain costs at most: the limit on traffic to neighbors")
    ]
    periods: Annotated[dict[str, PeriodGain], Meta(description="day, week, month and outages")]
    congestion: Annotated[
        PeriodGain | None,
        Meta(description="The month's congestion probabilities, with Brier scores as the errors"),
    ]
    method: Annotated[str, Meta(description="What is compared, and how")]


def build_gain_report(
    store: ArchiveStore, configuration: SiteConfiguration, end: int
) -> GainReport:
    """The periods end at `end`, or with the newest archived hour if that is earlier."""
    if (newest := store.find_time(HOURLY_TOTALS, end)) is not None:
        end = min(end, newest + HOUR_S)
    start = end - max(day_count for day_count, _, _ in PERIODS.values()) * DAY_S
    rows = list(store.read_records(HOURLY_TOTALS, start, end))
    hours = np.array([hour for hour, _, _ in rows])
    totals = np.array([scoring.decode_totals(data) for _, _, data in rows])
    totals = totals.reshape(-1, *scoring.TOTALS_SHAPE)
    periods = {
        name: compute_period_gain(title, totals[hours >= end - day_count * DAY_S, condition])
        for name, (day_count, condition, title) in PERIODS.items()
    }
    congestion = compute_period_gain(CONGESTION_TITLE, totals[:, scoring.CONGESTION_FORECASTS])
    parameters = configuration.manifest.parameters
    return GainReport(
        site_id=configuration.site_id,
        end=datetime.fromtimestamp(end, UTC),
        summary=max(periods.values(), key=lambda period: period.label_count).summary,
        unit=parameters.unit,
        interval_s=parameters.interval_s,
        horizons_min=HORIZONS_MIN,
        peer_budget_bytes_per_s=configuration.settings.peer_budget_bytes_per_s,
        periods=periods,
        congestion=congestion if congestion.label_count else None,
        method=METHOD,
    )


def compute_period_gain(title: str, totals: NDArray[np.float64]) -> PeriodGain:
    """`totals` is [hour, total, horizon], in time order."""
    totals = totals[totals[:, scoring.LABEL_COUNT].any(axis=1)]
    served, fallback, label_count, neighbor_count = totals.sum(axis=(0, 2)).tolist()
    period = PeriodGain(
        title=title,
        result="too_little_data",
        summary=f"{title}: too few scored forecasts to compare.",
        hour_count=len(totals),
        label_count=int(label_count),
    )
    if label_count < scoring.MIN_LABEL_COUNT or not fallback:
        return period
    period.neighbor_percent = round(100 * neighbor_count / label_count, 1)
    period.served_mae = round(served / label_count, 5)
    period.fallback_mae = round(fallback / label_count, 5)
    period.gain_percent = gain = _compute_gain_percent(served, fallback)
    period.gain_percent_by_horizon = [
        _compute_gain_percent(*errors) if errors[1] else None
        for errors in totals.sum(axis=0)[:2].T.tolist()
    ]
    subject = f"{title} (scored in {len(totals)} clock hour{'s' * (len(totals) > 1)})"
    if len(totals) < MIN_HOUR_COUNT:
        period.summary = (
            f"{subject}: too early to tell. The error is {abs(gain):.2f}% "
            f"{'lower' if gain >= 0 else 'higher'} with neighbors so far, "
            f"but an interval needs {MIN_HOUR_COUNT} hours."
        )
        return period
    # The standard error of a ratio of sums, from blocks that are long enough to be independent.
    blocks = np.array([block.sum(axis=(0, 2)) for block in np.array_split(totals, BLOCK_COUNT)])
    residuals = (
        blocks[:, scoring.SERVED_ERROR] - served / fallback * blocks[:, scoring.FALLBACK_ERROR]
    )
    margin = 100 * T_QUANTILE * float(residuals.std(ddof=1)) * math.sqrt(BLOCK_COUNT) / fallback
    period.interval_percent = lower, upper = [round(gain - margin, 2), round(gain + margin, 2)]
    if lower > 0:
        period.result, finding = "better", f"neighbors lowered the forecast error by {gain:.2f}%"
    elif upper < 0:
        period.result, finding = "worse", f"neighbors raised the forecast error by {-gain:.2f}%"
        lower, upper = -upper, -lower
    else:
        period.result = "no_measurable_difference"
        finding = "neighbors made no measurable difference to the forecast error"
    period.summary = f"{subject}: {finding} (95% interval {lower:.2f}% to {upper:.2f}%)."
    return period


def format_gain_report(report: GainReport, parameters: RegionParameters) -> str:
    """Return the report as plain text that is also valid Markdown, in the dashboard's unit."""
    unit = get_display_unit(parameters)
    rows = [["Period", "Hours", "With neighbors", "Without", "Gain", "95% interval"]]
    for period in report.periods.values():
        interval = period.interval_percent
        figures = (
            [
                *(
                    f"{(error or 0) * unit.factor:.{unit.decimal_count + 1}f}"
                    for error in (period.served_mae, period.fallback_mae)
                ),
                f"{period.gain_percent:+.2f}%",
            ]
            if period.gain_percent is not None
            else ["-"] * 3
        )
        bounds = f"{interval[0]:+.2f}% to {interval[1]:+.2f}%" if interval else "-"
        rows.append([period.title, str(period.hour_count), *figures, bounds])
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    rows.insert(1, ["-" * width for width in widths])
    paragraphs = [
        f"# What site {report.site_id} gains from its neighbors",
        textwrap.fill(report.summary, 100),
        f"The site sends its neighbors no readings, and at most "
        f"{report.peer_budget_bytes_per_s / 1000:g} KB/s (its byte budget).",
        f"Mean absolute error in {unit.name}, up to {report.end:%Y-%m-%d %H:%M} UTC:",
        "\n".join(f"| {' | '.join(map(str.ljust, row, widths))} |" for row in rows),
        textwrap.fill(report.periods["outages"].summary, 100),
        *map(_describe_congestion, filter(None, [report.congestion])),
        textwrap.fill(report.method, 100),
    ]
    return "\n\n".join(paragraphs) + "\n"


def _describe_congestion(period: PeriodGain) -> str:
    scores = (
        f" Its Brier score is {period.served_mae}, and {period.fallback_mae} without neighbors."
    )
    return textwrap.fill(period.summary + scores * (period.served_mae is not None), 100)


def _compute_gain_percent(served_error: float, fallback_error: float) -> float:
    return round(100 * (1 - served_error / fallback_error), 2)

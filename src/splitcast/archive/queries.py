"""Archived forecasts by time range, in the shape in which they were served."""

from collections.abc import Collection, Iterable, Iterator
from datetime import UTC, datetime
from itertools import pairwise
from typing import Annotated

import numpy as np
from msgspec import UNSET, Meta, Struct, UnsetType

from splitcast.archive.records import RecordLayout, unpack_codes
from splitcast.archive.store import FORECASTS, ArchiveStore
from splitcast.schema.forecast_schema import Mode
from splitcast.schema.quantities import HORIZONS_MIN

Values = dict[str, list[float | None]]
OptionalValues = Annotated[
    Values | UnsetType, Meta(description="As in /v1/forecast; present if included and archived")
]


class ArchivedForecast(Struct, kw_only=True):
    origin: Annotated[datetime, Meta(description="The time that the horizons count from")]
    step: Annotated[int, Meta(description="The saved step that made the forecast")]
    mode: Annotated[Mode, Meta(description="Whether all, some or no neighbors were used")]
    neighbor_steps: Annotated[dict[str, int], Meta(description="The step of each neighbor used")]
    latest_reading: Annotated[datetime | None, Meta(description="The newest reading at that time")]
    detector_flags: Annotated[dict[str, list[str]], Meta(description="Detector ids by flag")]
    forecasts: Annotated[Values, Meta(description="A value per horizon, by detector id")]
    typical: OptionalValues = UNSET
    lower: OptionalValues = UNSET
    upper: OptionalValues = UNSET
    speed: OptionalValues = UNSET
    congestion: OptionalValues = UNSET


def find_missing_periods(
    origins: Iterable[int], start: int, end: int, interval_s: int
) -> list[tuple[datetime, datetime]]:
    """Return each [first, stop) of the origins in [start, end) that ascending `origins` lacks."""
    bounds = [start + -start % interval_s - interval_s, *origins, end + -end % interval_s]
    return [
        (datetime.fromtimestamp(previous + interval_s, UTC), datetime.fromtimestamp(origin, UTC))
        for previous, origin in pairwise(bounds)
        if origin - previous > interval_s
    ]


def read_forecasts(
    store: ArchiveStore,
    start: int,
    end: int,
    detector_ids: Collection[str] | None = None,
    field_names: Collection[str] = (),
) -> Iterator[ArchivedForecast]:
    """Yield the forecasts with start <= origin < end. A detector is omitted before it existed."""
    selected_layout: RecordLayout | None = None
    for origin, layout, record in store.read_records(FORECASTS, start, end):
        if layout is not selected_layout:
            selected_layout = layout
            ids_by_column = {
                column: detector_id
                for column, detector_id in enumerate(layout.detector_ids)
                if detector_ids is None or detector_id in detector_ids
            }
            columns = np.array(list(ids_by_column), np.intp)
        fields = {}
        for name, packed in record.fields.items():
            if name == "forecasts" or name in field_names:
                codes = packed.get_codes().reshape(-1, len(HORIZONS_MIN)).take(columns, 0)
                rows = unpack_codes(codes, packed.decimal_count, np.float64)
                fields[name] = dict(zip(ids_by_column.values(), rows.tolist(), strict=True))
        flags = {
            flag: flagged_ids
            for flag, flagged in record.flagged_columns.items()
            if (flagged_ids := [ids_by_column[key] for key in flagged if key in ids_by_column])
        }
        latest = record.latest_reading
        yield ArchivedForecast(
            origin=datetime.fromtimestamp(origin, UTC),
            step=record.step,
            mode=record.mode,
            neighbor_steps=record.neighbor_steps,
            latest_reading=None if latest is None else datetime.fromtimestamp(latest, UTC),
            detector_flags=flags,
            **fields,
        )

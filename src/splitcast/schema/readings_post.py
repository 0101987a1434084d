"""The documented JSON body and reply of POST /v1/readings."""

from typing import Annotated, Any

from msgspec import Struct

from splitcast.schema.descriptions import describe


class Reading(Struct):
    timestamp: Annotated[str | float, describe("The interval's start: ISO 8601 or Unix seconds")]
    detector_id: Annotated[str, describe("The id of one of the site's detectors")]
    flow: Annotated[float | None, describe("Vehicles per interval")] = None
    speed: Annotated[float | None, describe("Mean speed")] = None
    occupancy: Annotated[float | None, describe("Share of the interval that is occupied")] = None


class Readings(Struct):
    readings: Annotated[list[Reading], describe("At most one per detector and interval")]


class RejectedRow(Struct):
    row: Annotated[int, describe("The row's number in the body")]
    cause: Annotated[str, describe("A key of rejected_by_cause")]
    message: Annotated[str, describe("The cause, with the offending value")]


class IngestReply(Struct):
    accepted: Annotated[int, describe("The number of accepted rows")]
    rejected: Annotated[list[RejectedRow], describe("Examples of rejected rows")]
    rejected_count: Annotated[int, describe("The number of rejected rows")]
    rejected_by_cause: Annotated[dict[str, int], describe("Rejected rows by cause")]
    unknown_detectors: Annotated[list[str], describe("Ids that the site does not own")]
    read_columns: Annotated[dict[str, list[str]], describe("The columns or keys, by meaning")]
    ignored_columns: Annotated[list[str], describe("The other columns or keys")]
    notes: Annotated[list[str], describe("Titles and footers of a table, which set no value")]
    units: Annotated[dict[str, str], describe("The units that the body states or proves")]
    duplicates: Annotated[int, describe("Rows that repeat a detector and interval")]
    overwritten: Annotated[
        int, describe("Readings that existed; for an operator token, only those that changed")
    ]
    change_id: Annotated[str | None, describe("For `site undo`; only an operator token gets it")]
    pending_intervals: Annotated[int, describe("Readings that still lack a part of their interval")]
    ignored_values: Annotated[dict[str, int], describe("Unusable values in accepted rows")]
    dry_run: Annotated[bool, describe("True if nothing was stored")]
    superseded: Annotated[
        bool, describe("This post was stored before, and some of its readings were written since")
    ] = False
    coverage: Annotated[dict[str, Any] | None, describe("What the rows cover")] = None

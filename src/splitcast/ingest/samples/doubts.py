"""Refuses a table whose notes or constant columns may contradict the defaults that it needs."""

import shlex
from collections.abc import Iterator
from itertools import islice

import numpy as np

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import MAX_QUOTED_LENGTH, quote_text
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.sample_set import ReadContext
from splitcast.ingest.samples.samples import QUANTITIES, Doubt
from splitcast.ingest.samples.source import format_option
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.region.table import normalize_column_name
from splitcast.schema.quantities import UNITS
from splitcast.schema.readings import ReadingParts

MAX_LISTED_COUNT = 5  # of notes and of columns
MAX_NOTE_LENGTH = 200
PREVIEW_READING_COUNT = 3


class UnstatedDefaultsError(InputError):
    """`options` are the fields of SourceDescription that together make the input readable."""

    def __init__(self, message: str, options: list[str]) -> None:
        super().__init__(message)
        self.options = options


def check_doubt(result: ParsedReadings, context: ReadContext) -> ParsedReadings:
    """Return `result`, or raise UnstatedDefaultsError if it has readings and a doubt."""
    if not (doubt := result.facts.doubt) or not result.accepted_count:
        return result
    defaults = {name: _get_default(name, result, context) for name in doubt.options}
    lines = [
        f"{result.source} has text that may state another time zone, unit or quantity than the "
        "defaults, so nothing was stored",
        *(f"note: {text[:MAX_NOTE_LENGTH]!r}" for text in doubt.notes[:MAX_LISTED_COUNT]),
        *(
            f"column {quote_text(label)} has only the value {quote_text(value)}"
            for label, value in islice(doubt.columns.items(), MAX_LISTED_COUNT)
        ),
        f"defaults: {', '.join(f'{name}={value}' for name, value in defaults.items())}",
        *islice(_describe_readings(result), PREVIEW_READING_COUNT),
        f"If the defaults are right, add {_describe_acceptance(doubt, context)}.",
        f"Otherwise set {' and '.join(map(format_option, defaults))}.",
    ]
    raise UnstatedDefaultsError("\n  ".join(lines), doubt.options)


def _get_default(option: str, result: ParsedReadings, context: ReadContext) -> str:
    defaults = {
        f"{name}_unit": result.facts.units.get(name) or context.stored_units.get(name)
        for name in QUANTITIES
    }
    defaults |= {"time_zone": context.default_time_zone, "quantity": result.target}
    defaults |= {"flow_unit": "veh/interval", "source_interval": "as the rows are spaced"}
    defaults["time_position"] = "start"
    return defaults[option] or UNITS["speed" if option == "speed_unit" else "occupancy"][0]


def _describe_acceptance(doubt: Doubt, context: ReadContext) -> str:
    options = [format_option("ignore_notes")] if doubt.notes else []
    if doubt.columns:
        # The option splits at commas, so a label with a comma is given by its normalized name.
        names = [
            normalize_column_name(label) if "," in label or not label.isprintable() else label
            for label in doubt.columns
        ]
        value = ",".join(filter(None, [context.description.ignore_columns, *names]))
        value = value[: MAX_QUOTED_LENGTH**2].encode(errors="replace").decode()
        options.append(format_option("ignore_columns", shlex.quote(value)))
    return " and ".join(options)


def _describe_readings(result: ParsedReadings) -> Iterator[str]:
    for content in result.load_contents():
        block = content.block if isinstance(content, ReadingParts) else content
        for row, column in np.argwhere(~np.isnan(next(iter(block.values.values())))):
            values = ((name, array[row, column]) for name, array in block.values.items())
            yield (
                f"would store: {format_timestamp(block.timestamps[row])} "
                f"{quote_text(block.detector_ids[column])} "
                + ", ".join(f"{name} {value:g}" for name, value in values if not np.isnan(value))
            )

"""The text of a table that sets no value: notes, and unread columns with a constant value.

A note is a title, a footer or a line between the rows. Such text may contradict the defaults for
what the table leaves unstated, and then refuses it (journal/notes-set-no-value.md).
"""

import re
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples.cells import (
    CellBatch,
    Column,
    combine_columns,
    join_columns,
    tile_column,
)
from splitcast.ingest.samples.evidence import Evidence
from splitcast.ingest.samples.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples.samples import Doubt
from splitcast.ingest.samples.timestamps import INVALID_TIME, TimeParser, join_date_and_time
from splitcast.ingest.tables.constant_columns import LETTER_PATTERN
from splitcast.ingest.tables.header_row import NUMBER_CELL_PATTERN
from splitcast.ingest.tables.hints import (
    END_TIME_PATTERN,
    HINT_PATTERNS,
    MAX_TEXT_LENGTH,
    Hint,
    find_hints,
)
from splitcast.ingest.tables.layout import Layout
from splitcast.region.table import MISSING_TEXTS, TIME_CELL_PATTERN
from splitcast.schema.arrays import Booleans

# A row whose time cells match these is no note, even if the time is invalid. That saves parsing.
TIMESTAMP_PATTERN = re.compile(r"[-\d/.]{6,10}[ T]\d\d?:[-+\d:. ]+(?:Z|[AP]M)?|\d{9,}(?:\.\d*)?")
DATE_PATTERN = re.compile(r"\d[-\d/._]{7,9}(?: 00:00:00)?")
CLOCK_PATTERN = re.compile(r"\d\d?:\d\d[-+\d:. ]*(?:[AP]M)?")
MAX_QUOTED_NOTE_COUNT = 100
MAX_SCANNED_LENGTH = 200_000  # characters per input; each further note has every hint
MIN_NOTE_LENGTH = 20  # a shorter note counts as this long toward MAX_SCANNED_LENGTH


class NoteRows(NamedTuple):
    """The rows of a batch that are no readings."""

    indexes: NDArray[np.intp]
    describe_error: Callable[[int], str]  # of the row at an index of `indexes`


class Notes:
    """Collects the notes and follows the constant columns during one pass over a table."""

    def __init__(
        self, layout: Layout, context: ReadContext, evidence: Evidence, sample_set: SampleSet
    ) -> None:
        self._layout, self._context, self._sample_set = layout, context, sample_set
        # A separate parser, since the other one records what the times of the readings state.
        self._time_parser = TimeParser(sample_set.time_parser.zone, evidence)
        self._constant_columns = dict(layout.constant_columns)
        self._scanned_length = 0
        self._quoted: dict[str, None] = {}
        self._hinted: dict[Hint, dict[str, None]] = {hint: {} for hint in HINT_PATTERNS}
        self._refuses_matrix = False
        for text in layout.notes:
            self._add_note(text)

    def find_note_rows(self, batch: CellBatch) -> NoteRows | None:
        """Add the notes of `batch`, and return their rows.

        A row with a known detector and a number is a reading, whatever its time cells hold.
        """
        if not batch.get_rows:
            return None
        if self._layout.time.stated_date:
            indexes = np.flatnonzero(~self._find_known_detectors(batch))
            indexes = indexes[~self._find_numbers(batch.select_rows(indexes))]
            found: NoteRows | None = NoteRows(indexes, lambda _: "the row has no id and no number")
        else:
            found = self._find_rows_without_time(batch)
        if not found or not len(found.indexes):
            return None
        if len(self._hinted["unit"]) == len(self._hinted["zone"]) == MAX_QUOTED_NOTE_COUNT:
            return found  # further notes change nothing
        selected = batch.select_rows(found.indexes)
        rows = batch.get_rows(selected.rows.tolist())
        for cells, has_number in zip(rows, self._find_numbers(selected), strict=True):
            texts = [cell for cell in cells if cell.lower() not in MISSING_TEXTS]
            # One label beside numbers is a total, or a reading with a corrupt time.
            label_count = sum(bool(LETTER_PATTERN.search(text)) for text in texts)
            self._add_note(", ".join(texts), has_number and label_count <= 1)
        return found

    def add_unreadable_rows(self, batch: CellBatch) -> None:
        """Add the notes of a section with other columns, which may have the input's footer."""
        for cells in batch.get_rows(batch.rows.tolist()) if batch.get_rows else ():
            if not any(map(TIME_CELL_PATTERN.match, cells)):
                self._add_note(", ".join(filter(None, cells)), is_figure=True)

    def add_readings(self, batch: CellBatch) -> None:
        """Check rows that have a time for notes, and drop the constant columns that vary."""
        self._add_value_texts(batch)
        for index, column in list(self._constant_columns.items()):
            if not {column.value, ""}.issuperset(batch.columns[index].texts):
                del self._constant_columns[index]

    def update_facts(self) -> None:
        """Set `notes` and `doubt` of the table's facts. Call this after the last batch."""
        facts, options = self._layout.facts, self._list_unstated_options()
        hints: set[Hint] = {"zone" if name == "time_zone" else "unit" for name in options}
        notes = {text: None for hint in sorted(hints) for text in self._hinted[hint]}
        if options and facts.is_matrix and self._refuses_matrix:
            notes |= self._quoted
        time, description = self._layout.time, self._context.description
        has_position = description.time_position or time.is_end_time or time.is_start_time
        if not (has_position or time.end is not None or self._sample_set.time_parser.has_ranges):
            end_notes = [x for x in self._quoted if END_TIME_PATTERN.search(x[:MAX_TEXT_LENGTH])]
            options += ["time_position"] * bool(end_notes)
            notes |= dict.fromkeys(end_notes)
        if description.ignore_notes:
            notes = {}
        columns = self._constant_columns.values()
        has_period = facts.period_s or description.source_interval
        has_period = has_period or time.period is not None or time.end is not None
        if not has_period and any("period" in column.hints for column in columns):
            options.append("source_interval")
            hints.add("period")
        values = {column.label: column.value for column in columns if column.hints & hints}
        facts.notes = list(self._quoted)
        facts.doubt = Doubt(options, list(notes), values) if notes or values else None

    def _add_value_texts(self, batch: CellBatch) -> None:
        """Add the text of notes that have a valid time, as in "Exported,2024-03-14 10:00,UTC"."""
        indexes = [index for item in self._layout.value_columns.values() for index in item]
        texts = {
            text
            for column in map(batch.columns.__getitem__, indexes)
            if LETTER_PATTERN.search("".join(column.texts))
            for text in column.texts
            if LETTER_PATTERN.match(text) and text.lower() not in MISSING_TEXTS
        }
        if not texts:
            return
        is_reading = self._find_known_detectors(batch) | self._find_numbers(batch)
        selected = batch.select_rows(np.flatnonzero(~is_reading))
        for index in indexes:
            for text in filter(texts.__contains__, selected.columns[index].texts):
                self._add_note(text, is_figure=True)

    def _add_note(self, text: str, is_figure: bool = False) -> None:
        """Quote `text`, and record its hints.

        `is_figure` marks a row such as a total, which refuses a table only if it has a hint.
        """
        if text in self._quoted or not re.search(r"[\w%]", text):
            return
        self._scanned_length += max(len(text), MIN_NOTE_LENGTH)
        has_letter = bool(LETTER_PATTERN.search(text))
        is_scanned = self._scanned_length <= MAX_SCANNED_LENGTH
        hints = find_hints(text) if is_scanned else set(HINT_PATTERNS if has_letter else ())
        if not (hints or has_letter) and is_figure:
            return
        self._refuses_matrix |= not is_figure
        for texts in [self._quoted, *(self._hinted[hint] for hint in hints)]:
            if len(texts) < MAX_QUOTED_NOTE_COUNT:
                texts[text] = None

    def _list_unstated_options(self) -> list[str]:
        layout, context = self._layout, self._context
        is_stated = {"time_zone": layout.zone or not self._sample_set.time_parser.has_local_times}
        is_stated |= {f"{key}_unit": key in layout.facts.units for key in layout.facts.quantities}
        options = [
            name
            for name, value in is_stated.items()
            if not (value or getattr(context.description, name))
        ]
        has_quantity = context.description.quantity and not context.is_quantity_default
        is_labeled = layout.has_quantity_labels or layout.target in layout.facts.units
        needs_quantity = layout.facts.is_matrix and not (has_quantity or is_labeled)
        return options + ["quantity"] * needs_quantity

    def _find_rows_without_time(self, batch: CellBatch) -> NoteRows | None:
        time, column_times = self._layout.time, self._layout.column_times
        patterns = dict.fromkeys(time.times, CLOCK_PATTERN if time.dates else TIMESTAMP_PATTERN)
        is_plain = np.ones(len(batch.rows), np.bool_)
        for index, pattern in (patterns | dict.fromkeys(time.dates, DATE_PATTERN)).items():
            column = batch.columns[index]
            if not all(matches := list(map(bool, map(pattern.fullmatch, column.texts)))):
                is_plain &= np.array(matches)[column.codes]
        if is_plain.all():
            return None
        selected = batch.select_rows(indexes := np.flatnonzero(~is_plain))
        if column_times:
            times = tile_column(column_times[:1], len(indexes))
        else:
            times = join_columns(selected, time.times, "{}:{:0>2}".format)
        if time.dates:
            dates = join_columns(selected, time.dates, "{}-{:0>2}".format)
            times = combine_columns(
                dates, times, lambda date, clock: join_date_and_time(date, clock, time.time_unit)
            )
        is_invalid = self._time_parser.parse_texts(times.texts)[0] == INVALID_TIME
        if not is_invalid.any():
            return None
        is_reading = self._find_known_detectors(selected) & self._find_numbers(selected)
        mask = is_invalid[times.codes] & ~is_reading
        invalid = Column(times.texts, times.codes[mask])
        describe_error = self._time_parser.describe_error
        return NoteRows(indexes[mask], lambda index: describe_error(invalid.get_text(index)))

    def _find_known_detectors(self, batch: CellBatch) -> Booleans:
        layout = self._layout
        if not layout.id_columns:
            return np.zeros(len(batch.rows), np.bool_)
        ids = join_columns(batch, layout.id_columns, layout.join_id_parts)
        return ids.map_texts(self._context.detectors.aliases.__contains__, np.bool_)

    def _find_numbers(self, batch: CellBatch) -> Booleans:
        """Return which rows have a number in a column of the target."""
        columns = (batch.columns[key] for key in self._layout.value_columns[self._layout.target])
        return np.asarray(np.any([item.map_texts(_is_number, np.bool_) for item in columns], 0))


def _is_number(text: str) -> bool:
    return bool(NUMBER_CELL_PATTERN.fullmatch(text))

"""The role of each column of a table: from the source description, or else from its name."""

import re
from collections.abc import Iterable, Sequence

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.column_names import (
    MAX_LABEL_LENGTH,
    match_roles,
)
from splitcast.ingest.samples.sample_set import ReadContext
from splitcast.ingest.samples.source import SourceDescription, format_option, split_list
from splitcast.region.table import normalize_column_name

# Measurements that feeds have beside the quantities, and that are never read.
UNREAD_MEASUREMENT_PATTERN = re.compile(
    r"(?<![a-z])(class|classification|length|weight|axle|gap|headway|density|queue|delay|temp"
    r"|temperature|truck|car|bus|buses|van|bike|bicycle|motorcycle|pedestrian|heavy|hgv|lgv|lkw"
    r"|pkw)s?(?![a-z])"
)
START_WORD = "(start|begin|from|von)"
END_NAME_PATTERN = re.compile(
    rf"^(?!.*{START_WORD})(\w+_)?(end|ending|endtime|ende|bis|eind|fin|to|until|stop)(_|$)"
)
STATED_ROLES = [
    name.removesuffix("_column")
    for name in SourceDescription.__struct_fields__
    if name.endswith("_column")
]

Rows = Sequence[Sequence[str]]


class Header:
    """Finds the columns that have a role, such as "timestamp", by the description or by name.

    `cells` are the labels. `rows` are the first rows, each at least as long as `cells`, and `notes`
    are the lines above the labels.
    """

    def __init__(
        self, cells: Sequence[str], context: ReadContext, rows: Rows = (), notes: Sequence[str] = ()
    ) -> None:
        self.cells, self.context, self.rows, self.notes = cells, context, rows, notes
        self.source, self.known_ids = context.source, context.detectors.aliases
        self.description = description = context.description
        self._stated = {
            role: self._match_names(names)
            for role in STATED_ROLES
            if (names := getattr(description, f"{role}_column"))
        }
        self.ignored_indexes = {
            index
            for name in split_list(description.ignore_columns)
            for index in self._match_names(name)
        }
        self._excluded_indexes = self.ignored_indexes.union(*self._stated.values())
        self.labels = [cell[:MAX_LABEL_LENGTH] for cell in cells]  # shortened, as cache keys
        self._matches: dict[str, dict[int, list[int]]] = {}  # role -> pattern number -> indexes
        for index, label in enumerate(self.labels):
            for role, rank in match_roles(label):
                self._matches.setdefault(role, {}).setdefault(rank, []).append(index)

    def exclude_columns(self, indexes: Iterable[int]) -> None:
        """Give these columns no role by their names."""
        self._excluded_indexes.update(indexes)

    def list_available(self) -> set[int]:
        """Return the columns that may still get a role by their names."""
        return set(range(len(self.cells))) - self._excluded_indexes

    def is_stated(self, role: str) -> bool:
        return role in self._stated

    def has_role(self, *roles: str) -> bool:
        return any(map(self.match_role, roles))

    def match_role(self, role: str) -> list[int]:
        if role in self._stated or role not in self._matches:
            return self._stated.get(role, [])
        for _, indexes in sorted(self._matches[role].items()):
            if indexes := [index for index in indexes if index not in self._excluded_indexes]:
                return indexes
        return []

    def find_columns(self, role: str) -> list[int]:
        """Like match_role, but only the source description can name several columns."""
        indexes = self.match_role(role)
        if role not in self._stated:
            self.check_unique(role, indexes)
        return indexes

    def check_unique(self, role: str, indexes: list[int]) -> None:
        if len(indexes) > 1:
            names = " and ".join(quote_text(self.cells[index]) for index in indexes[:2])
            raise InputError(
                f"{self.source} has several {role} columns, such as {names}; "
                f"choose one with {format_option(f'{role}_column')}"
            )

    def find_column(self, role: str) -> int | None:
        indexes = self.find_columns(role)
        if len(indexes) > 1:
            raise InputError(f"{format_option(f'{role}_column')} must name one column")
        return indexes[0] if indexes else None

    def check_stated_columns(self) -> None:
        for role, indexes in self._stated.items():
            if not indexes:
                name = quote_text(getattr(self.description, f"{role}_column"))
                raise InputError(
                    f"{self.source} has no column {name} for {role}_column; it has "
                    f"{', '.join(map(quote_text, self.cells[:20]))}"
                )

    def match_fields(self, *roles: str) -> list[int]:
        """Return a column for each of `roles`, or none unless each has exactly one."""
        matches = list(map(self.match_role, roles))
        return [indexes[0] for indexes in matches] if set(map(len, matches)) == {1} else []

    def _match_names(self, names: str) -> list[int]:
        """Return the column called `names`, or one column for each of its comma-separated parts."""
        if names in self.cells:
            return [self.cells.index(names)]
        normalized_cells = list(map(normalize_column_name, self.cells))
        indexes = []
        for name in split_list(names):
            if name in self.cells:
                indexes.append(self.cells.index(name))
            elif (normalized_name := normalize_column_name(name)) in normalized_cells:
                indexes.append(normalized_cells.index(normalized_name))
            else:
                return []
        return indexes

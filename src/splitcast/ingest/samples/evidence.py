"""Facts that some cells of an input prove and others need, such as the order of day and month."""

from splitcast.ingest.samples.source import SourceDescription


class Evidence:
    """A fact is a field of the source description, which takes precedence over any proof."""

    def __init__(self, description: SourceDescription) -> None:
        self._description = description
        self._proofs: dict[str, dict[str, str]] = {}  # field -> value -> the first cell with it
        self._used_counts: dict[str, int] = {}  # field -> its proofs when a cell first needed it

    def add_proof(self, field: str, value: str, cell: str) -> None:
        if getattr(self._description, field) is None:
            self._proofs.setdefault(field, {}).setdefault(value, cell)

    def get_proofs(self, field: str) -> dict[str, str]:
        return self._proofs.get(field, {})

    def get_value(self, field: str) -> str | None:
        """Return the stated value, or the first that was proved."""
        return getattr(self._description, field) or next(iter(self.get_proofs(field)), None)

    def require_value(self, field: str) -> str | None:
        """Like get_value, for a cell that must be read again after a proof or a contradiction."""
        self._used_counts.setdefault(field, len(self.get_proofs(field)))
        return self.get_value(field)

    def is_missing(self, field: str) -> bool:
        return field in self._used_counts and self.get_value(field) is None

    def is_contradicted(self, field: str) -> bool:
        return len(self.get_proofs(field)) > 1

    def pop_late_proofs(self) -> bool:
        """Return whether a field was proved or contradicted after a cell needed it."""
        counts = self._used_counts
        if has_late_proof := any(counts[key] < min(len(self.get_proofs(key)), 2) for key in counts):
            counts.clear()
        return has_late_proof

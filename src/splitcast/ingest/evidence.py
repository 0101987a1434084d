"""Facts that some cells of an input prove and others need, such as the order of day and month."""

from splitcast.ingest.source import SourceDescription


class Evidence:
    """A fact is a field of the source description, which takes precedence over any proof."""

    def __init__(self, description: SourceDescription) -> None:
        self._description = description
        self._proofs: dict[str, dict[str, str]] = {}  # field -> value -> the first cell with it
        self._missed_fields: set[str] = set()

    def add_proof(self, field: str, value: str, cell: str) -> None:
        if getattr(self._description, field) is None:
            self._proofs.setdefault(field, {}).setdefault(value, cell)

    def get_proofs(self, field: str) -> dict[str, str]:
        return self._proofs.get(field, {})

    def get_value(self, field: str) -> str | None:
        """Return the stated value, or the first that was proved."""
        return getattr(self._description, field) or next(iter(self.get_proofs(field)), None)

    def require_value(self, field: str) -> str | None:
        """Like get_value, for a cell that must be read again if the value is proved later."""
        if (value := self.get_value(field)) is None:
            self._missed_fields.add(field)
        return value

    def is_missing(self, field: str) -> bool:
        return field in self._missed_fields

    def pop_late_proofs(self) -> set[str]:
        """Return the fields that were proved after a cell needed them, each only once."""
        fields = self._missed_fields & self._proofs.keys()
        self._missed_fields -= fields
        return fields

"""Units that the cells of a table state. An input has one unit per quantity."""

import re

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.evidence import Evidence
from splitcast.ingest.samples.labels import StatedUnit, get_unit_seconds, is_unit, parse_unit
from splitcast.ingest.samples.sample_set import ReadContext
from splitcast.ingest.samples.samples import QUANTITIES, InputFacts
from splitcast.ingest.samples.source import format_option
from splitcast.ingest.tables.hints import find_hints
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import HOUR_S

MAX_UNIT_LENGTH = 100
AMBIGUOUS_UNIT = "veh/unknown"  # replaces "veh, min", which may be a rate or two units
MAX_UNIT_COUNT = 100  # distinct texts of a batch that are parsed


class UnitColumns:
    """Takes each quantity's unit from the first cell that states one, and finds the other units."""

    def __init__(self, context: ReadContext, facts: InputFacts, evidence: Evidence) -> None:
        self._context, self._facts, self._evidence = context, facts, evidence
        self._first_units: dict[tuple[int, Quantity], StatedUnit] = {}  # by column

    def find_mismatches(
        self, index: int, texts: list[str], quantities: tuple[Quantity, ...]
    ) -> dict[Quantity, set[str]]:
        """Adopt the first unit of each quantity, and return the `texts` that differ from it."""
        mismatches = {}
        for quantity in quantities:
            key = index, quantity
            parts = {text: _select_unit(text, quantity) for text in texts[:MAX_UNIT_COUNT]}
            units = {text: parse_unit(part, quantity) for text, part in parts.items()}
            for text, unit in units.items():
                if (
                    key not in self._first_units
                    and _find_subject(parts[text], quantities) == quantity
                ):
                    self._first_units[key] = unit
                    self._adopt_unit(quantity, unit, text)
            if first_unit := self._first_units.get(key):
                mismatches[quantity] = {text for text in texts if units.get(text) != first_unit}
                continue
            self._evidence.require_value(f"{quantity}_unit")
            if quantity == quantities[0] and quantity not in self._facts.units:
                for text in filter(_is_unknown_unit, parts.values()):
                    self._adopt_unit(quantity, StatedUnit(is_understood=False), text)
        return mismatches

    def remove_percent_signs(self, texts: list[str]) -> list[str]:
        """Return occupancies such as "12.5%" without the sign, and adopt the unit percent."""
        if "%" not in "".join(texts) or self._context.description.occupancy_unit == "fraction":
            return texts
        numbers = [text.removesuffix("%") if text[:1].isdigit() else text for text in texts]
        if numbers != texts:
            self._facts.has_hidden_formats = False
            self._adopt_unit("occupancy", StatedUnit("percent"), "%")
            # Among percentages, a bare 0.12 may be a fraction, so it becomes an invalid number.
            pairs = zip(texts, numbers, strict=True)
            return [
                "inf" if re.fullmatch(r"0[.,]0*[1-9]\d*", text) else item for text, item in pairs
            ]
        return numbers

    def _adopt_unit(self, quantity: Quantity, stated: StatedUnit, text: str) -> None:
        facts, field = self._facts, f"{quantity}_unit"
        facts.period_s = facts.period_s or stated.period_s
        if getattr(self._context.description, field):
            return
        self._evidence.add_proof(field, text, text)
        unit = facts.units.setdefault(quantity, stated.unit) if stated.unit else None
        if not stated.is_understood or unit != stated.unit:
            raise InputError(
                f"{self._context.source}: the unit {quote_text(text)} of {quantity} is not "
                f"understood, or differs from that of the header; set {format_option(field)}"
            )


def _select_unit(text: str, quantity: Quantity) -> str:
    """Remove the units of other quantities from a list such as "veh/h, km/h"."""
    parts = re.split(r" ?[,;|&] ?| and ", text[:MAX_UNIT_LENGTH])
    if len(parts) == 1:
        return parts[0]
    selected = [part for part in parts if _find_subject(part, QUANTITIES) in (quantity, None)]
    durations = [
        part for part in selected if part.lower() != "hourly" and get_unit_seconds(part.lower())
    ]
    # If the parts are separate units, "min" is the unit of a duration and no part of a rate.
    if selected != parts or any("/" in part for part in selected):
        return " ".join(part for part in selected if part not in durations)
    is_ambiguous = any(get_unit_seconds(part.lower()) != HOUR_S for part in durations)
    return AMBIGUOUS_UNIT if is_ambiguous and quantity == "flow" else " ".join(selected)


def _is_unknown_unit(text: str) -> bool:
    """Return whether `text` resembles a unit, a rate or a scale. "Unit 7" is a device."""
    has_hint = "unit" in find_hints(re.sub(r"(?i)unit", "", text))
    return has_hint and not any(parse_unit(text, quantity).unit for quantity in QUANTITIES)


def _find_subject(text: str, quantities: tuple[Quantity, ...]) -> Quantity | None:
    """Return the quantity whose unit `text` is. An unknown unit is that of the first quantity."""
    for quantity in reversed(QUANTITIES):  # km/h would also pass for a flow per hour
        if parse_unit(text, quantity).unit and quantity in quantities:
            return quantity
    return quantities[0] if is_unit(text, quantities[0]) else None

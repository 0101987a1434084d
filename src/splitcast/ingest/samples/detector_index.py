"""Maps the detector ids of an input to those of the site."""

from collections.abc import Sequence
from unicodedata import normalize

from splitcast.ingest.samples.cells import TextIndex
from splitcast.region.detector_ids import build_aliases
from splitcast.region.table import unescape_formula

UNKNOWN_DETECTOR = -1


class DetectorIndex:
    """`known_ids` identify columns. With `accepts_any`, other ids are valid too."""

    def __init__(
        self, known_ids: Sequence[str] = (), site_id: str = "", accepts_any: bool = False
    ) -> None:
        self.known_ids = tuple(known_ids)
        self._accepts_any = accepts_any
        self.aliases = build_aliases(known_ids, site_id)
        self.aliases |= {key: key for key in known_ids}
        self.aliases = _build_unicode_aliases(self.aliases) | self.aliases
        self.spellings: dict[str, list[str]] = {}  # by id in lower case
        for key in self.aliases:
            self.spellings.setdefault(key.lower(), []).append(key)
        self._indexes = TextIndex((key, index) for index, key in enumerate(known_ids))

    @property
    def detector_ids(self) -> Sequence[str]:
        """By index: known_ids, and the other valid ids that have occurred."""
        return list(self._indexes) if self._accepts_any else self.known_ids

    def accepts_id(self, text: str) -> bool:
        """Return whether `text` is a valid id, without adding it to `detector_ids`."""
        return self._accepts_any or self.get_index(text) != UNKNOWN_DETECTOR

    def get_index(self, text: str) -> int:
        if text in self._indexes and text[:1] != "'":
            return self._indexes[text]
        unescaped = unescape_formula(text)
        detector_id = self.aliases.get(unescaped) or self.aliases.get(text)
        detector_id = detector_id or self.aliases.get(normalize("NFC", unescaped))
        if detector_id is None and not (self._accepts_any and text):
            return UNKNOWN_DETECTOR
        return self._indexes[detector_id or unescaped]


def _build_unicode_aliases(aliases: dict[str, str]) -> dict[str, str]:
    """Map the composed and the decomposed form of each key to its id, unless two ids share it."""
    candidates: dict[str, set[str]] = {}
    for key, detector_id in aliases.items():
        for form in () if key.isascii() else ("NFC", "NFD"):
            candidates.setdefault(normalize(form, key), set()).add(detector_id)
    return {key: min(ids) for key, ids in candidates.items() if len(ids) == 1}

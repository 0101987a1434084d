"""Detector ids as users write them."""

import csv
from collections.abc import Collection

from splitcast.errors import InputError


def build_aliases(detector_ids: Collection[str], site_id: str) -> dict[str, str]:
    """Map ID to SITE_ID/ID. Feeds send ID, and so does all that was stored before qualifying."""
    aliases = {key.removeprefix(f"{site_id}/"): key for key in detector_ids}
    return {key: aliases[key] for key in sorted(aliases.keys() - set(detector_ids))}


def split_detector_ids(text: str, known_ids: Collection[str]) -> tuple[str, ...]:
    """Split at commas, unless `text` is one id. In a list, an id with a comma needs quotes."""
    if text in known_ids:
        return (text,)
    for detector_id in known_ids:
        if "," in detector_id and f",{detector_id}," in f",{text},":
            raise InputError(
                f"the detector id {detector_id!r:.100} has a comma; put each id of the list in "
                "double quotes"
            )
    try:
        items = next(csv.reader([text], skipinitialspace=True, strict=True))
    except csv.Error as error:
        raise InputError(f"invalid list of detectors {text!r:.100}: {error}") from error
    if not (detector_ids := tuple(filter(None, map(str.strip, items)))):
        raise InputError("the list of detectors is empty")
    return detector_ids

"""annotations.toml: what an operator knows about some detectors that their readings cannot show."""

from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import rtoml
from msgspec import Meta, Struct
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.documents import get_document_directory
from splitcast.system.files import parse_toml, read_toml

ANNOTATIONS_FILE = "annotations.toml"
ANNOTATIONS_VERSION = 2
MAX_ANNOTATIONS = 1000

Kind = Literal["confirmed_level", "closure", "event", "unknown_period"]
Time = Annotated[datetime, Meta(tz=True)]


class Annotation(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    id: Annotated[str, Meta(description="Names the annotation for removal")]
    kind: Annotated[Kind, Meta(description="What the operator has declared")]
    detectors: Annotated[tuple[str, ...], Meta(description="The detectors that it applies to")]
    start: Annotated[Time, Meta(description="The start of the period or of the new level")]
    end: Annotated[Time | None, Meta(description="The end of the period, if it has one")] = None
    note: Annotated[str, Meta(description="Free text")] = ""


class AnnotationList(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: Annotated[int, Meta(description="Of annotations.toml")] = ANNOTATIONS_VERSION
    annotations: Annotated[tuple[Annotation, ...], Meta(description="Ordered by start")] = ()


def read_annotations(
    directory: Path, aliases: dict[str, str] | None = None
) -> tuple[Annotation, ...]:
    path = get_document_directory(directory) / ANNOTATIONS_FILE
    if not path.exists():
        return ()
    annotations = read_toml(path, AnnotationList, ANNOTATIONS_VERSION).annotations
    if not aliases:
        return annotations
    return tuple(
        replace(item, detectors=tuple(aliases.get(key, key) for key in item.detectors))
        for item in annotations
    )


def insert_annotations(
    content: bytes, annotations: Sequence[Annotation], expiry: datetime, replaced_id: str = ""
) -> bytes:
    """Return the file's content with those of `annotations` that it lacks.

    Above MAX_ANNOTATIONS, the oldest closures and events that ended before `expiry` are removed.
    `content` must have `replaced_id`, or else `annotations`, as it does when a request is repeated.
    """
    stored = decode_annotations(content)
    ids = {item.id for item in stored}
    if replaced_id and (replaced_id in ids or annotations[0].id not in ids):
        stored = _exclude_annotation(stored, replaced_id)
        ids.remove(replaced_id)
    kept = [*stored, *(item for item in annotations if not find_annotation(stored, item))]
    expired = [item for item in kept if item.id in ids and item.end and item.end < expiry]
    for item in expired[: max(len(kept) - MAX_ANNOTATIONS, 0)]:
        kept.remove(item)
    if len(kept) > MAX_ANNOTATIONS:
        raise InputError(f"the site has the maximum of {MAX_ANNOTATIONS} annotations; remove some")
    return encode_annotations(kept)


def find_annotation(stored: Sequence[Annotation], annotation: Annotation) -> Annotation | None:
    """Return the stored one that `annotation` repeats, by its id or by all of its other fields."""
    return next(
        (x for x in stored if x.id == annotation.id or x == replace(annotation, id=x.id)), None
    )


def remove_annotation(content: bytes, annotation_id: str) -> bytes:
    """Return the file's content without that annotation."""
    return encode_annotations(_exclude_annotation(decode_annotations(content), annotation_id))


def _exclude_annotation(
    annotations: Sequence[Annotation], annotation_id: str
) -> tuple[Annotation, ...]:
    if all(item.id != annotation_id for item in annotations):
        raise InputError(f"no annotation has the id {annotation_id!r:.100}")
    return tuple(item for item in annotations if item.id != annotation_id)


def decode_annotations(content: bytes) -> tuple[Annotation, ...]:
    try:
        return msgspec.convert(parse_toml(content, ANNOTATIONS_FILE), AnnotationList).annotations
    except msgspec.DecodeError as error:
        raise InputError(f"{ANNOTATIONS_FILE}: {error}") from error


def encode_annotations(annotations: Sequence[Annotation]) -> bytes:
    ordered = tuple(sorted(annotations, key=lambda item: (item.start, item.id)))
    # Times are written as strings, which every TOML parser reads alike.
    return rtoml.dumps(msgspec.to_builtins(AnnotationList(annotations=ordered))).encode()

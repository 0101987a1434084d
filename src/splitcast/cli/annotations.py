"""`site confirm-level`, `site plan`, `site annotations` and `site remove-annotation`."""

import dataclasses
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

import click
import msgspec

from splitcast.admin.document_editing import edit_site, read_site, update_replica_stores
from splitcast.cli.options import directory_argument
from splitcast.errors import InputError
from splitcast.history.annotation_request import AnnotationRequest, plan_annotation
from splitcast.region.detector_ids import split_detector_ids
from splitcast.settings.annotations import (
    ANNOTATIONS_FILE,
    Annotation,
    decode_annotations,
    find_annotation,
    read_annotations,
    remove_annotation,
)
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.settings.site_files import transform_file
from splitcast.storage.common.mounts import require_mounted_state
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.history_loader import create_history_loader

note_option = click.option("--note", default="", help="Free text to keep with it.")
time_option = partial(click.option, metavar="TIME")


@click.command()
@directory_argument
@click.option("--detectors", metavar="A,B", help="[default: those that are implausible or shifted]")
@time_option("--start", help="When the new level began.  [default: when the masking began]")
@note_option
def confirm_level(directory: Path, **fields: Any) -> None:
    """Accept masked readings as right, such as after a road was widened or closed for good.

    Screening learns those detectors anew from --start. Do not confirm a wrong unit: correct the
    feed instead.
    """
    if not (fields["detectors"] and fields["start"]):  # the defaults follow from the readings
        update_replica_stores(directory)
    _add_annotation(directory, kind="confirmed_level", **fields)


@click.command()
@directory_argument
@click.argument("kind", type=click.Choice(["closure", "event"]))
@click.option("--detectors", metavar="A,B", required=True, help="The affected detectors.")
@time_option("--start", help="[default: now]")
@time_option("--end", required=True, help="The first time that is not affected.")
@note_option
def plan_period(directory: Path, **fields: Any) -> None:
    """Declare a closure, which is forecast as 0, or an event. Neither is learned from.

    TIME is ISO 8601, such as 2027-01-08T07:30. Without a UTC offset it is in the region's zone.
    """
    _add_annotation(directory, **fields)


@click.command()
@directory_argument
def list_annotations(directory: Path) -> None:
    """List the confirmed levels, planned closures and events."""
    annotations = read_site(load_site_configuration(directory).directory, read_annotations)
    click.echo("\n".join(map(_format_annotation, annotations)) or "There is no annotation.")


@click.command()
@directory_argument
@click.argument("annotation_id")
def delete_annotation(directory: Path, annotation_id: str) -> None:
    """Remove an annotation. Its readings are screened as if it had never existed."""
    transform = partial(remove_annotation, annotation_id=annotation_id)
    edit_site(directory, partial(transform_file, name=ANNOTATIONS_FILE, transform=transform))
    click.echo(f"Removed {annotation_id}.")


def _add_annotation(directory: Path, detectors: str | None, **fields: Any) -> None:
    configuration = load_site_configuration(directory)
    # A stopped replica's own manifest may lack a detector.
    manifest = read_site(directory, load_site_configuration).manifest
    configuration = dataclasses.replace(configuration, manifest=manifest)
    own_ids = configuration.manifest.sites[configuration.site_id].detectors
    fields["detectors"] = split_detector_ids(detectors, own_ids) if detectors else ()
    try:
        request = msgspec.convert(fields, AnnotationRequest)
    except msgspec.ValidationError as error:
        raise InputError(str(error)) from error
    interval_s = configuration.manifest.parameters.interval_s
    require_mounted_state(configuration.state_directory)
    with closing(ReadingStore(configuration.state_directory, interval_s)) as store:
        loader = create_history_loader(configuration, store, is_read_only=True)
        loader.update_blocks()
    _, transform = plan_annotation(request, loader.history)
    edit_site(directory, partial(transform_file, name=ANNOTATIONS_FILE, transform=transform))
    for annotation in decode_annotations(transform(b"")):
        stored = find_annotation(read_annotations(directory), annotation)
        click.echo(f"Added {_format_annotation(stored or annotation)}")


def _format_annotation(item: Annotation) -> str:
    end = f" to {item.end.isoformat()}" if item.end else ""
    note = f" ({item.note!r})" if item.note else ""
    detectors = ", ".join(item.detectors)
    return f"{item.id}  {item.kind} from {item.start.isoformat()}{end}: {detectors}{note}"

"""/v1/annotations: confirmed levels, planned closures and events."""

from functools import partial
from http import HTTPStatus
from typing import Annotated

from msgspec import Struct

from splitcast.history.annotation_request import AnnotationRequest, plan_annotation
from splitcast.http.endpoint import Endpoint
from splitcast.http.responses import RETRY_HEADER, HttpError
from splitcast.schema.descriptions import describe
from splitcast.settings.annotations import (
    ANNOTATIONS_FILE,
    Annotation,
    AnnotationList,
    find_annotation,
    read_annotations,
    remove_annotation,
)
from splitcast.worker.endpoints.call import Call

_INVALID = {400: "The request is invalid", 507: "The change could not be stored"}


class AnnotationQuery(Struct):
    id: Annotated[str, describe("The id of an annotation")]


def list_annotations(call: Call) -> AnnotationList:
    configuration = call.backend.configuration
    annotations = read_annotations(configuration.directory, configuration.detector_aliases)
    return AnnotationList(annotations=annotations)


def add_annotation(call: Call) -> Annotation:
    request = call.parse_body(AnnotationRequest)
    history, configuration = call.backend.get_history(), call.backend.post_configuration
    own_ids = configuration.manifest.sites[configuration.site_id].detectors
    if set(request.detectors).intersection(own_ids).difference(history.detector_ids):
        message = "the history of a new detector is not loaded yet; repeat the request"
        raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
    if request.kind == "confirmed_level" and not all(block.is_loaded for block in history.blocks):
        message = "the site is still screening its history; repeat the request"
        raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
    annotation, transform = plan_annotation(request, history)
    call.backend.update_file(ANNOTATIONS_FILE, transform)
    return find_annotation(list_annotations(call).annotations, annotation) or annotation


def delete_annotation(call: Call) -> AnnotationList:
    transform = partial(remove_annotation, annotation_id=call.parse_query(AnnotationQuery).id)
    call.backend.update_file(ANNOTATIONS_FILE, transform)
    return list_annotations(call)


_create_endpoint = partial(Endpoint, path="/v1/annotations", permission="operator")
ENDPOINTS = [
    _create_endpoint(
        handler=list_annotations,
        thread="query",
        summary="Confirmed levels, planned closures and events",
        response=AnnotationList,
    ),
    _create_endpoint(
        method="POST",
        handler=add_annotation,
        thread="ingest",
        summary="Confirm a masked level, or declare a closure or an event",
        body=AnnotationRequest,
        response=Annotation,
        other_statuses=_INVALID,
    ),
    _create_endpoint(
        method="DELETE",
        handler=delete_annotation,
        thread="ingest",
        summary="Remove an annotation",
        query=AnnotationQuery,
        response=AnnotationList,
        other_statuses=_INVALID,
    ),
]

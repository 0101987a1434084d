"""Applies the waiting cards as one revision, and publishes every change of the manifest's file."""

import logging
import math
import queue
import time
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from splitcast.errors import InputError, SplitcastError, StorageError
from splitcast.region.card_requests import CardRequest, SignedRequest
from splitcast.region.certificates import validate_identities
from splitcast.region.manifest import Manifest
from splitcast.region.manifest_file import encode_manifest, read_manifest
from splitcast.region.publishing import RevisionPublisher, get_key_path, require_revision
from splitcast.registrar.admission import (
    CardBatch,
    ForbiddenError,
    authenticate_request,
    decode_request,
    list_enrolled_ids,
)
from splitcast.registrar.state import get_state_path, read_state, record_revision, write_state
from splitcast.system.files import lock_file, replace_file

FILE_POLL_PERIOD_S = 0.5
RENEWAL_PERIOD_S = 3600.0  # between searches for signatures that are half expired
RETRY_DELAY_S = 5.0

logger = logging.getLogger(__name__)


class _WaitingRequest(NamedTuple):
    signed: SignedRequest
    request: CardRequest
    outcome: Future[None]


class Registrar:
    """`run_publications` needs a thread. Any other may call `submit_card`."""

    def __init__(self, manifest_path: Path, directory: Path, url: str, validity_days: int) -> None:
        """Publish the manifest with `url` as its registrar."""
        self._path, self._url = manifest_path, url
        self._requests: queue.SimpleQueue[_WaitingRequest] = queue.SimpleQueue()
        self._publication_time = math.inf
        self._manifest_content: bytes | None = None
        self._published_inputs: object = None
        with lock_file(manifest_path):
            self._publisher = RevisionPublisher(manifest_path, directory, validity_days)
            self._state = read_state(manifest_path)
            self._state.url = url
            write_state(manifest_path, self._state)
            self._apply_requests([])

    @property
    def maintainer_fingerprint(self) -> str:
        return self._publisher.key.fingerprint

    def submit_card(self, body: bytes) -> None:
        """Return once the card is published, or raise a SplitcastError with the cause."""
        signed, request = decode_request(body)
        # A stranger's request must not cost a pass over the manifest.
        if self._get_file_versions() == self._file_versions:
            authenticate_request(self._manifest, self._state, signed, request, int(time.time()))
        waiting = _WaitingRequest(signed, request, Future())
        self._requests.put(waiting)
        waiting.outcome.result()

    def run_publications(self) -> None:
        while True:
            requests = []
            with suppress(queue.Empty):
                requests.append(self._requests.get(timeout=FILE_POLL_PERIOD_S))
                while True:
                    requests.append(self._requests.get_nowait())
            try:
                is_due = time.monotonic() >= self._publication_time
                if requests or is_due or self._get_file_versions() != self._file_versions:
                    with lock_file(self._path):
                        self._apply_requests(requests)
            except (SplitcastError, OSError) as error:
                logger.error("cannot publish the manifest", extra={"cause": str(error)})
                self._publication_time = time.monotonic() + RETRY_DELAY_S
                for waiting in requests:
                    if not waiting.outcome.done():
                        waiting.outcome.set_exception(StorageError("see the registrar's log"))

    def _apply_requests(self, requests: list[_WaitingRequest]) -> None:
        self._load_files()
        state, now = read_state(self._path), int(time.time())  # a copy, which the batch changes
        require_revision(self._path, self._manifest, self._publisher.last_revision)
        state.require_current(self._path, self._manifest)
        batch = CardBatch(self._manifest, state)
        for waiting in requests:
            try:
                batch.add_request(waiting.signed, waiting.request, now)
            except (ForbiddenError, InputError) as error:
                waiting.outcome.set_exception(error)
        if batch.cards or list_enrolled_ids(self._manifest, state):
            # The manifest commits the batch. After a crash, the next batch completes the state.
            self._save_manifest(batch.build_manifest(partial(write_state, self._path, state)))
            write_state(self._path, state)
            logger.info("cards accepted", extra={"site_ids": list(batch.cards)})
        self._publish_manifest()
        for waiting in requests:
            if not waiting.outcome.done():
                waiting.outcome.set_result(None)

    def _load_files(self) -> None:
        """The versions are set last, so that `submit_card` never trusts an outdated copy."""
        versions = self._get_file_versions()
        try:
            if (content := self._path.read_bytes()) != self._manifest_content:
                validate_identities(manifest := read_manifest(self._path))
                self._manifest, self._manifest_content = manifest, content
            self._state = read_state(self._path)
        finally:
            self._file_versions = versions

    def _save_manifest(self, manifest: Manifest) -> None:
        replace_file(self._path, content := encode_manifest(manifest))
        self._manifest, self._manifest_content = manifest, content

    def _publish_manifest(self) -> None:
        """A change of the state alone, as by an invitation, costs no pass over the sites."""
        inputs = self._manifest_content, get_key_path(self._path).read_bytes()
        if inputs == self._published_inputs and time.monotonic() < self._publication_time:
            return
        revision, site_ids = self._publisher.publish_manifest(self._manifest, self._url)
        record_revision(self._path, revision)
        self._published_inputs = inputs
        self._publication_time = time.monotonic() + RENEWAL_PERIOD_S
        if site_ids:
            logger.info("published", extra={"revision": revision, "site_count": len(site_ids)})

    def _get_file_versions(self) -> list[object]:
        paths = self._path, get_state_path(self._path), get_key_path(self._path)
        return [(status.st_ino, status.st_ctime_ns) for status in map(Path.stat, paths)]

"""Reads the configuration files of a running site. It blocks, so a thread must call it.

A load takes milliseconds, since requests wait for it. It therefore parses no large file: it keeps
that file's previous content, and lists the read for `deferred_reads.run_deferred_read`.
"""

import dataclasses
import logging
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from splitcast.engine.model_settings import parse_model_settings
from splitcast.errors import InputError, SplitcastError
from splitcast.ingest.samples.source import read_saved_descriptions
from splitcast.ipc.reconfiguration import (
    apply_access_settings,
    validate_change,
    validate_startup_settings,
)
from splitcast.region.detector_details import DETAILS_FILE, read_detector_details
from splitcast.region.documents import get_document_directory
from splitcast.settings.revocations import read_revocations
from splitcast.settings.routes import read_routes
from splitcast.settings.site_configuration import (
    LOCAL_SETTINGS,
    REPLICA_FILE,
    RESTRICTION_FILE,
    ROUTES_FILE,
    SOURCES_FILE,
    SUBSCRIPTION_FILE,
    SiteConfiguration,
    SiteSettings,
    get_configuration_version,
    load_site_configuration,
    read_settings,
    select_peers,
)
from splitcast.settings.subscription import read_restriction, read_subscription, restrict_peers
from splitcast.system.caches import DeferredReadError, FileCache, FileRead

MAX_PARSED_BYTES = 64 * 1024  # of one read; the TOML parser holds the GIL for 0.1 ms per KB
DOCUMENT_FILES: dict[Callable[[Path], object], str] = {
    read_saved_descriptions: SOURCES_FILE,
    read_detector_details: DETAILS_FILE,
    read_subscription: SUBSCRIPTION_FILE,
    read_restriction: RESTRICTION_FILE,
    read_routes: ROUTES_FILE,
}

logger = logging.getLogger(__name__)


class LoadResult(NamedTuple):
    configuration: SiteConfiguration  # with the previous content of each rejected file
    errors: list[str]
    has_new_files: bool  # False for a repetition after an error, and until all are read


class ConfigurationLoader:
    def __init__(self, version: Hashable, cache: FileCache | None = None) -> None:
        """`version` is that of the files before the running configuration was read into `cache`."""
        self.load_certificate: Callable[[], object] = lambda: None
        self.is_complete = False  # the last load had no error and deferred no read
        self.deferred_reads: list[FileRead] = []  # of the last load
        self.cache = cache or FileCache()
        self.cache.max_byte_count = MAX_PARSED_BYTES
        self._version = version

    def load_changes(self, running: SiteConfiguration) -> LoadResult | None:
        """Return None if no file has changed since a complete load. No file can make it raise."""
        version = get_configuration_version(running.directory)
        if not (has_new_files := version != self._version) and self.is_complete:
            return None
        errors: list[str] = []
        self.cache.deferred_reads = []
        configuration = running
        with _collect_error(errors):
            if (running.directory / REPLICA_FILE).exists():
                edited = _load_replica_files(running, self.cache, errors)
                edited = _keep_usable_model(running, edited, errors)
                configuration = apply_access_settings(running, edited.settings)
            else:
                # Access changes apply even if another file is invalid.
                configuration = apply_access_settings(running, _read_access_settings(running))
                edited = load_site_configuration(running.directory, cache=self.cache)
            validate_change(running, edited)
            if edited.manifest == running.manifest:  # the other processes have that object
                edited = dataclasses.replace(edited, manifest=running.manifest)
            configuration = dataclasses.replace(edited, documents=running.documents)
            configuration.require_valid_parameters()
            configuration.record_parameters()
        configuration = load_documents(configuration, errors, self.cache)
        with _collect_error(errors):
            self.load_certificate()
        self.deferred_reads = self.cache.deferred_reads
        self.is_complete = not (errors or self.deferred_reads)
        if not self.deferred_reads:
            self._version = version
        return LoadResult(configuration, errors, has_new_files and not self.deferred_reads)


def load_documents(
    configuration: SiteConfiguration, errors: list[str], cache: FileCache | None = None
) -> SiteConfiguration:
    """Update `configuration.documents` from the valid files, and add the others to `errors`."""
    documents, directory = dict(configuration.documents), configuration.directory
    cache = cache or FileCache()
    for read_file, name in DOCUMENT_FILES.items():
        with _collect_error(errors):
            paths = [get_document_directory(directory) / name]
            documents[read_file] = cache.read_files(paths, read_file, directory)
    return restrict_peers(dataclasses.replace(configuration, documents=documents))


def _read_access_settings(running: SiteConfiguration) -> SiteSettings:
    try:
        return read_settings(running.directory)
    except InputError:  # which the load of the whole configuration reports
        return read_revocations(running.directory, running.settings)


def _load_replica_files(
    running: SiteConfiguration, cache: FileCache, errors: list[str]
) -> SiteConfiguration:
    """A committed change applies even if another file, or an edit of an address, is rejected."""
    settings = running.settings
    with _collect_error(errors):
        edited = read_settings(running.directory)
        if edited.site_id == running.site_id:
            settings = replace(edited, **{name: getattr(settings, name) for name in LOCAL_SETTINGS})
        validate_startup_settings(running.settings, edited)
    with _collect_error(errors):
        return load_site_configuration(running.directory, settings, cache)
    peers = select_peers(running.manifest, settings)
    return dataclasses.replace(running, settings=settings, peers=peers)


def _keep_usable_model(
    running: SiteConfiguration, edited: SiteConfiguration, errors: list[str]
) -> SiteConfiguration:
    """A replica's other settings are committed, and apply even if it lacks the weights file."""
    with _collect_error(errors):
        if edited.settings.model != running.settings.model:
            parse_model_settings(edited.settings.model, edited.directory)
        return edited
    settings = replace(edited.settings, model=running.settings.model)
    return dataclasses.replace(edited, settings=settings)


@contextmanager
def _collect_error(errors: list[str]) -> Iterator[None]:
    try:
        yield
    except DeferredReadError:
        pass  # the cache lists it
    except (SplitcastError, OSError) as error:
        errors.append(str(error))
    except Exception as error:
        logger.exception("a configuration file cannot be loaded")
        errors.append(repr(error))

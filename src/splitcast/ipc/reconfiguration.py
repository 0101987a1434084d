"""Which edits of the configuration files a running site accepts, and how it learns of them."""

import dataclasses
import fcntl
import logging
import os
import struct
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from threading import get_native_id

from msgspec.structs import replace

from splitcast.engine.model_settings import parse_model_settings
from splitcast.errors import InputError, SplitcastError, StoreRemovedError
from splitcast.region.parameters import validate_parameter_change
from splitcast.schema.problems import Problem
from splitcast.settings.site_configuration import (
    SETTINGS_FILE,
    SiteConfiguration,
    SiteSettings,
)
from splitcast.settings.subscription import read_restriction, read_subscription, restrict_peers

CONFIGURATION_REJECTED = Problem(
    "configuration_rejected",
    "warning",
    "configuration is not fully applied",
    "correct the file, or restart the site if the message asks for that",
)

ENTRY_EVENTS = fcntl.DN_CREATE | fcntl.DN_DELETE | fcntl.DN_RENAME
F_SETOWN_EX, F_OWNER_TID = 15, 0  # of Linux; the module fcntl has them from Python 3.13 on

logger = logging.getLogger(__name__)


@contextmanager
def watch_directory(directory: Path, file_events: int = fcntl.DN_MODIFY) -> Iterator[None]:
    """Have the kernel send SIGIO, which ends a process by default, when a watched file changes.

    Unlike inotify, which allows a user 128 instances, dnotify serves any number of sites.
    The signal goes to the calling thread. After a pause, a signal for the process could go to
    another thread, and the calling one would run on until that had been scheduled.
    """
    with ExitStack() as stack:
        # site.toml may be a symbolic link. The server also polls, for links that are made later.
        settings_directory = os.path.dirname(os.path.realpath(directory / SETTINGS_FILE))
        for path in {os.path.realpath(directory), settings_directory}:
            with suppress(OSError):
                stack.callback(os.close, descriptor := os.open(path, os.O_RDONLY))
                events = file_events | ENTRY_EVENTS | fcntl.DN_MULTISHOT
                fcntl.fcntl(descriptor, fcntl.F_NOTIFY, events)
                owner = struct.pack("ii", F_OWNER_TID, get_native_id())
                fcntl.fcntl(descriptor, F_SETOWN_EX, owner)
        yield


def validate_change(running: SiteConfiguration, edited: SiteConfiguration) -> None:
    validate_parameter_change(running.manifest.parameters, edited.manifest.parameters)
    validate_startup_settings(running.settings, edited.settings)
    parse_model_settings(edited.settings.model, edited.directory)


def validate_startup_settings(running: SiteSettings, edited: SiteSettings) -> None:
    if _get_startup_settings(edited) != _get_startup_settings(running):
        raise InputError("changing site_id, https or an address needs a restart")


def apply_access_settings(running: SiteConfiguration, edited: SiteSettings) -> SiteConfiguration:
    """Revoked tokens and blocked neighbors take effect even if the rest of an edit is rejected."""
    names = [name for name in edited.__struct_fields__ if name.endswith("_tokens")]
    names += ["blocked_neighbors", "approved_fingerprints"]
    settings = replace(running.settings, **{name: getattr(edited, name) for name in names})
    return restrict_peers(dataclasses.replace(running, settings=settings))


def apply_access(running: SiteConfiguration, edited: SiteConfiguration) -> SiteConfiguration:
    """Like `apply_access_settings`, with the removals in the documents of `edited` too."""
    documents = {key: edited.documents.get(key) for key in (read_subscription, read_restriction)}
    running = dataclasses.replace(running, documents={**running.documents, **documents})
    return apply_access_settings(running, edited.settings)


@contextmanager
def report_failure(failures: dict[str, Problem], template: Problem) -> Iterator[None]:
    """Keep a failure in `failures` by its code, and log it once, instead of stopping the site."""
    try:
        yield
    except StoreRemovedError:
        raise  # only a restart creates the store again
    except (SplitcastError, OSError) as error:
        problem = replace(template, message=f"{template.message}: {error}")
        if failures.get(problem.code) != problem:
            failures[problem.code] = problem
            logger.error(template.message, extra={"cause": str(error)})
    else:
        failures.pop(template.code, None)


def _get_startup_settings(settings: SiteSettings) -> tuple[object, ...]:
    return (
        settings.site_id,
        settings.uses_https,
        (settings.peer_host, settings.peer_port, settings.api_host, settings.api_port),
    )

"""The options of `site source` that make a site pull a feed, and its dry run."""

import sys
import time
from collections.abc import Callable
from contextlib import closing
from functools import reduce
from pathlib import Path
from typing import Any

import click
import msgspec

from splitcast.cli.ingest_report import format_report
from splitcast.cli.options import EXISTING_DIRECTORY, EXISTING_FILE
from splitcast.errors import InputError
from splitcast.ingest.formats.csv_export import write_csv
from splitcast.ingest.samples.pull_settings import PullSettings
from splitcast.ingest.samples.source import Source
from splitcast.ingest.service import ReadingService
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.pulled import Pull
from splitcast.storage.readings.store import ReadingStore
from splitcast.system.files import decode_text

PARAMETER_PREFIX = "pull_field_"
LOCATION_FIELDS = ("url", "directory", "mqtt")
MAX_DRY_RUN_INPUT_COUNT = 20  # files of a directory

_OPTIONS: list[tuple[str, str, str, dict[str, Any]]] = [  # the flag, the field and the help
    ("--url", "url", "Poll this HTTP or HTTPS URL.", {"metavar": "URL"}),
    ("--every", "every", "Seconds between polls.", {"type": float}),
    ("--directory", "directory", "Read each new file in it.", {"type": EXISTING_DIRECTORY}),
    ("--mqtt", "mqtt", "Subscribe to mqtt[s]://HOST[:PORT]/TOPIC.", {"metavar": "URL"}),
    ("--table-url", "table_url", "The DATEX II site table.", {"metavar": "URL"}),
    ("--table-every", "table_every", "Seconds between its polls; default 86400.", {"type": float}),
    ("--header", "headers", "'Name: value' of each request; repeatable.", {"multiple": True}),
    ("--body-file", "body", "POST this text. The source keeps a copy.", {"type": EXISTING_FILE}),
    (
        "--secret",
        "secrets",
        "{{NAME}} in the URL, a header or the body is the content of FILE; repeatable.",
        {"multiple": True, "metavar": "NAME=FILE"},
    ),
    ("--username", "username", "For HTTP basic authentication or MQTT.", {}),
    ("--password-file", "password_file", "The password of --username.", {"type": EXISTING_FILE}),
    ("--ca-file", "ca_file", "Trust only these certificates (PEM).", {"type": EXISTING_FILE}),
    ("--certificate-file", "certificate_file", "Client certificate.", {"type": EXISTING_FILE}),
    ("--key-file", "key_file", "Its private key, if that is separate.", {"type": EXISTING_FILE}),
    ("--timeout", "timeout", "Seconds for all pages of a poll; default 60.", {"type": float}),
    ("--max-megabytes", "max_megabytes", "Of a poll, decompressed; default 512.", {"type": int}),
    (
        "--overlap",
        "overlap",
        "Seconds by which {{since}} precedes the newest reading; default 3600.",
        {"type": float},
    ),
]


def add_pull_options(command: Callable[..., None]) -> Callable[..., None]:
    decorators = [
        click.option(flag, PARAMETER_PREFIX + field, help=text, **settings)
        for flag, field, text, settings in _OPTIONS
    ]
    return reduce(lambda result, add: add(result), reversed(decorators), command)


def apply_pull_options(source: Source, options: dict[str, Any]) -> Source:
    """Return `source`, overridden by the values of add_pull_options in `options`."""
    fields = {name: options[PARAMETER_PREFIX + name] for name in PullSettings.__struct_fields__}
    if not (fields := {name: value for name, value in fields.items() if value not in (None, ())}):
        return source
    if path := fields.get("body"):
        fields["body"] = decode_text(path.read_bytes(), str(path))
    if "secrets" in fields:
        fields["secrets"] = dict(map(_split_secret, fields["secrets"]))
    saved = msgspec.to_builtins(source.pull) or {}
    if not fields.keys().isdisjoint(LOCATION_FIELDS):
        saved = {name: value for name, value in saved.items() if name not in LOCATION_FIELDS}
    for name, value in fields.items():
        saved[name] = str(value.absolute()) if isinstance(value, Path) else value
    try:
        return msgspec.structs.replace(source, pull=msgspec.convert(saved, PullSettings))
    except msgspec.ValidationError as error:
        raise InputError(str(error)) from None


def _split_secret(text: str) -> tuple[str, str]:
    """The error does not quote `text`, which may be the secret itself."""
    name, _, path = text.partition("=")
    if not (name.isidentifier() and len(path) < 256 and Path(path).is_file()):
        raise InputError("--secret must be NAME=FILE, where FILE exists and holds the secret")
    return name, str(Path(path).absolute())


def preview_poll(
    configuration: SiteConfiguration, store: ReadingStore, name: str, source: Source
) -> None:
    """Poll once. Print the new or changed values as CSV, and the report to standard error."""
    from splitcast.sources.credentials import Credentials
    from splitcast.sources.messages import SourceTask
    from splitcast.sources.polls import BACKLOG_CODES, ProblemTracker
    from splitcast.sources.pulling import iterate_polls, merge_results

    assert source.pull
    redact_text = Credentials(source.pull).redact_text
    service = ReadingService(store, store.preview_operation, store.preview_operation)
    task, tracker = SourceTask(name, source, configuration), ProblemTracker(name)
    polls = iterate_polls(task, service.read_saved_source(name), is_dry_run=True)
    deadline, input_count, changed = time.monotonic() + source.pull.timeout, 0, []
    with closing(polls):
        for poll in polls:
            poll.errors = [error for error in poll.errors if error.code not in BACKLOG_CODES]
            problems = tracker.observe_poll(poll)
            for result in poll.results:
                click.echo(redact_text(format_report(result)), err=True)
                input_count += 1
            if poll.results:
                pull = Pull(name, poll.source_time, configuration.detector_aliases)
                changed += service.select_changed_values(merge_results(poll).contents, pull)
            is_finished = input_count >= MAX_DRY_RUN_INPUT_COUNT or time.monotonic() > deadline
            if is_finished or not poll.has_backlog:
                break
    write_csv([content.block for content in changed], sys.stdout.buffer)
    sys.stdout.flush()
    if periods := sorted({content.period_s for content in changed} - {0}):
        click.echo(f"The site will sum the rows of {periods[0]} s to its intervals.", err=True)
    click.echo("Dry run: nothing was saved or stored. Values pulled before are omitted.", err=True)
    causes = [error.detail or str(error) for error in poll.errors]
    causes = causes or [problem.message for problem in problems if problem.severity != "info"]
    if causes or not input_count:
        raise InputError(redact_text("; ".join(causes) or f"source {name} has sent no document"))

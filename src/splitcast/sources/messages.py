"""The pickled messages between a worker and a source's process. The worker replies to each."""

from typing import NamedTuple

from splitcast.ingest.samples.source import Source
from splitcast.ingest.service import Submission
from splitcast.schema.problems import Problem
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.pulled import Pull

PROCESS_MODULE = "splitcast.sources.process"  # the worker must not import its libraries


class SourceTask(NamedTuple):
    """The worker's first message."""

    name: str
    source: Source
    configuration: SiteConfiguration


class StoreSubmission(NamedTuple):
    """The reply is True once the readings are durable, and False if storing them failed."""

    submission: Submission
    pull: Pull
    drops_rows: bool = False  # for good after the reply, although a new detector may own them


class ReadSavedSource(NamedTuple):
    """The reply is the source's SavedSource."""


class ReportProblems(NamedTuple):
    """Replaces the problems of the source, and shows that its process is not hung."""

    problems: list[Problem]
    idle_s: float = 0.0  # for which the process may now sleep

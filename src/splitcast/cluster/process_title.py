"""The command line of a supervised site, by which `ps` and a later supervisor identify it."""

import sys
from pathlib import Path

COLOCATED_COUNT_VARIABLE = "SPLITCAST_COLOCATED_COUNT"  # the sites of a site's supervisor
SERVER_COUNT_VARIABLE = "SPLITCAST_SERVERS"  # the default of `--servers`
SITE_ARGUMENTS = ("site", "run")
_SEPARATOR = f" -P -m splitcast {' '.join(SITE_ARGUMENTS)} "


def format_process_title(directory: str) -> str:
    return f"{sys.executable}{_SEPARATOR}{directory}"


def parse_site_directory(command_line: list[str]) -> Path | None:
    directory = " ".join(command_line).rstrip().partition(_SEPARATOR)[2]
    return Path(directory) if directory else None

"""The processes of one replicated site and its neighbor, driven by the command line and HTTP."""

import subprocess
from contextlib import suppress
from pathlib import Path

from verification.client import SiteClient
from verification.harness.commands import SPLITCAST, start_process
from verification.region import Site


class Process:
    """A replica or a site. Only the main thread may start it."""

    def __init__(self, site: Site, name: str) -> None:
        self.site, self.name, self.directory = site, name, Path(site.directory)
        self.operator_token = self.run_command("site", "token", "operator").strip()
        self.server: subprocess.Popen | None = None

    def start_server(self) -> None:
        self.server = start_server(self.directory)

    def kill_server(self) -> None:
        if self.server:
            self.server.kill()
            self.server.wait()

    def send_request(
        self, path: str, document: dict | None = None, token: str = "", method: str = ""
    ) -> tuple[int, dict]:
        with SiteClient(self.site, timeout_s=2.0) as client:
            return client.send_request(path, document, token, method)

    def run_command(self, group: str, name: str, *arguments: object) -> str | None:
        """Return the output, or None unless the command has succeeded."""
        command = [*SPLITCAST, group, name, self.directory, *arguments]
        with suppress(subprocess.TimeoutExpired):
            result = subprocess.run(list(map(str, command)), capture_output=True, timeout=60)
            return None if result.returncode else result.stdout.decode()
        return None


def start_server(directory: Path) -> subprocess.Popen:
    """The log passes through a pipe, which no limit on the server's file size affects."""
    with (directory.parent / f"{directory.name}.log").open("ab") as log:
        copier = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=log)
    with copier.stdin:
        return start_process(*SPLITCAST, "site", "run", directory, stderr=copier.stdin)

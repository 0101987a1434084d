"""Check the checker: run the fault harness on copies of src/ that each break one promise.

Runs the builds NAMES (default: all) in the new DIRECTORY. Needs root. Exits with status 1 unless
the expected check reports a violation for every build.
"""

import json
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import click
import msgspec

from verification.harness.commands import REQUIRED_PROGRAMS, can_create_namespaces

BUILDS_PATH = Path(__file__).with_suffix(".toml")
SOURCE_DIRECTORY = Path(__file__).parents[1] / "src"
HARNESS_OPTIONS = ["--sites", "6", "--rate", "400", "--history-days", "8", "--settle", "4"]


class Edit(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    path: str  # relative to src/splitcast
    old: str
    new: str


class BrokenBuild(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    promise: str
    check: str  # part of the description of the check that must fail
    arguments: str  # for the harness
    edits: list[Edit]


def read_builds() -> dict[str, BrokenBuild]:
    return msgspec.toml.decode(BUILDS_PATH.read_bytes(), type=dict[str, BrokenBuild])


def create_source_copy(edits: list[Edit], directory: Path) -> None:
    # Another Python process may rename a temporary file in __pycache__ during the copy.
    shutil.copytree(SOURCE_DIRECTORY, directory, ignore=shutil.ignore_patterns("__pycache__"))
    for edit in edits:
        path = directory / "splitcast" / edit.path
        text = path.read_text()
        if (count := text.count(edit.old)) != 1:
            raise click.ClickException(
                f"{edit.path} contains {edit.old!r} {count} times, expected once; "
                f"update {BUILDS_PATH.name}"
            )
        path.write_text(text.replace(edit.old, edit.new))


def run_build(directory: Path, name: str, build: BrokenBuild) -> bool:
    """Print the outcome, and return whether the expected check caught the build."""
    run_directory, log_path = directory / name / "run", directory / name / "harness.log"
    command = [sys.executable, "-m", "verification.harness", run_directory, *HARNESS_OPTIONS]
    command += ["--source", directory / name / "src", *build.arguments.split()]
    with log_path.open("wb") as log:
        subprocess.run(command, stdout=log, stderr=log)
    if not (run_directory / "result.json").exists():
        print(f"ERROR   {build.promise} {name}: see {log_path}", flush=True)
        return False
    violation_count = sum(
        finding["violation_count"]
        for finding in json.loads((run_directory / "result.json").read_text())["findings"]
        if finding["promise"] == build.promise and build.check in finding["description"]
    )
    result = "caught" if violation_count else "MISSED"
    print(f"{result}  {build.promise} {name}: {violation_count:,} violations", flush=True)
    return violation_count > 0


@click.command(help=__doc__)
@click.argument("directory", type=Path)
@click.argument("names", type=click.Choice(list(read_builds())), nargs=-1, metavar="[NAMES]...")
@click.option("--jobs", "job_count", default=1, show_default=True, help="Builds to run at once.")
def main(directory: Path, names: tuple[str, ...], job_count: int) -> None:
    if directory.exists():
        raise click.UsageError(f"{directory} already exists; choose a new directory")
    if not can_create_namespaces():  # they also confine the build that sends to a non-neighbor
        raise click.ClickException(f"this needs root and {', '.join(REQUIRED_PROGRAMS)}")
    builds = {name: build for name, build in read_builds().items() if name in names or not names}
    for name, build in builds.items():
        create_source_copy(build.edits, directory / name / "src")
    with ThreadPoolExecutor(job_count) as executor:
        outcomes = list(executor.map(partial(run_build, directory), builds, builds.values()))
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()

"""Runs site commands in this process, and the remedies that `site restore` prints."""

import pkgutil
import shlex

from click.testing import CliRunner

from splitcast.cli.main import SITE_COMMANDS
from splitcast.storage.backup.backup_file import restore_backup
from splitcast.storage.backup.restoration import select_cells
from tests.support.readings import get_cells


def restore_and_compare(backup_path, site, **options):
    """Return the stored and the backup's flow of each differing minute."""
    differences = {}

    def record_differences(comparisons, _):
        for item in comparisons:
            stored, saved = get_cells(item.stored), get_cells(item.saved)
            mask = item.is_different | item.is_deleted_in_store | item.is_deleted_in_backup
            for cell in get_cells(*(select_cells(x, mask) for x in (item.stored, item.saved))):
                differences[cell[0]] = stored.get(cell), saved.get(cell)

    restore_backup(backup_path, site, handle_differences=record_differences, **options)
    return differences


def invoke_site_command(name, *arguments):
    command = pkgutil.resolve_name(f"splitcast.cli.{SITE_COMMANDS[name]}")
    return CliRunner().invoke(command, list(map(str, arguments)), catch_exceptions=False)


def list_remedies(site, output):
    """Return the arguments of the printed imports, and of the deletions in the report's file."""
    lines = [line for line in output.splitlines() if line.startswith("  splitcast site import")]
    for path in site.glob("state/differences-*/deleted-in-backup.txt"):
        if str(path) in output:
            lines += [f"{line} --yes" for line in path.read_text().splitlines()]
    return [shlex.split(line)[2:] for line in lines]


def run_remedies(site, output):
    for arguments in list_remedies(site, output):
        result = invoke_site_command(*arguments)
        assert result.exit_code == 0, result.output

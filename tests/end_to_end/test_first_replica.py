"""A write that overlaps the first `replica add` reaches every replica."""

from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

from splitcast.admin.document_editing import ReadingWriter
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.store import ReadingStore
from tests.end_to_end.test_outdated_replicas import add_replica
from tests.support.cluster import wait_until_mode
from tests.support.readings import create_block
from tests.support.replicas import export_readings, run_site, wait_for_roles


def test_import_across_the_first_addition_reaches_both_replicas(tmp_path):
    def add_second_replica():
        replicas.append(add_replica(site, first, tmp_path / "r2"))
        wait_for_roles(replicas)

    def add_and_write(operation):
        if not errors and len(replicas) == 1:
            try:
                add_second_replica()
            except AssertionError as error:
                errors.append(str(error))
        return store.apply_operation(operation)

    with run_site(tmp_path, 1) as site:
        (first,), errors = (replicas := list(site.replicas)), []
        wait_until_mode(first, "joint")
        with closing(ReadingStore(Path(first.directory, "state"), 60)) as store:
            writer = ReadingWriter(
                Path(first.directory), SimpleNamespace(apply_operation=add_and_write)
            )
            blocks = [create_block([minute], ["a0"], flow=1) for minute in (0, 5000)]
            operations = ChangePlanner(store, 1).plan_import(blocks, "")
            writer.apply_operation(next(operations))
            if errors:
                assert "being written" in errors[0]
                add_second_replica()
            run_operations(writer.apply_operation, operations)
        exports = [export_readings(replica) for replica in replicas]
        assert [export.count("\n2024-") for export in exports] == [2, 2]

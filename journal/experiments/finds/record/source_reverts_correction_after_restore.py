"""QR7: After a rollback and a restore, a source's old revision replaces a later correction.

A directory source revises 10 to 20 between the copy of state/ and the backup. The operator restores
the backup, accepts its differences, and corrects the reading to 30. --control has no rollback.
"""

import shutil
import time

from support import IS_CONTROL, format_table, run_test, start_servers, wait_until


def test_correction(region):
    site, neighbor = region.create_sites("ab")
    cell = int(time.time()) // 60 * 60 - 20 * 86_400, "a00"
    (incoming := region.root / "incoming").mkdir()
    site.run_command("source", "uploads", "--directory", incoming)

    def export_flow():
        return site.export_cells("--detectors", "a00").get(cell)

    def upload_flow(flow):
        start_servers([site])
        (incoming / f"{flow}.csv").write_text(format_table({cell: flow}))
        wait_until(lambda: export_flow() == flow, 30, f"the pulled flow {flow}")
        site.stop_process()

    start_servers([neighbor])
    upload_flow(10)
    shutil.copytree(state := site.directory / "state", image := region.root / "image")
    upload_flow(20)
    site.run_command("backup", backup := region.root / "a.zip")
    if not IS_CONTROL:
        shutil.rmtree(state)
        image.rename(state)
    site.run_command("restore", backup, check=False)
    for path in state.glob("differences-*/different.csv"):
        site.run_command("import", path, "--overwrite")
    restored_flow = export_flow()
    (path := region.root / "correction.csv").write_text(format_table({cell: 30}))
    site.run_command("import", path, "--overwrite")
    start_servers([site])
    wait_until(lambda: export_flow() != 30, 15)
    flow = export_flow()
    return flow != 30, f"the flow was {restored_flow}, was corrected to 30, and is {flow}"


run_test(test_correction)

"""After a rollback and a restore, two old revisions of a source must not replace a correction.

A directory source revises 10 to 15 and then to 20 between the copy of state/ and the backup. The
operator restores the backup, accepts its differences, and corrects the reading to 30. The control
omits the revision to 15.
"""

import shutil
import subprocess
import time
from contextlib import suppress

import support


def check_correction():
    servers = support.create_region("--sites", 2, "--detectors-per-site", 10, "--no-history")
    for server in servers:
        server.start_process("--servers", 1)
    site, directory = servers[0], servers[0].directory
    cell = int(time.time()) // 60 * 60 - 3 * 86_400, support.wait_until(site.list_detectors)[0]
    (incoming := support.DIRECTORY / "incoming").mkdir()
    support.run_command("site", "source", directory, "uploads", "--directory", incoming)

    def read_flow():
        return support.read_flows(site, "--detectors", cell[1]).get(cell)

    def write_table(path, flow):
        path.write_text(support.encode_rows([(*cell, flow)]))

    def upload_flows(*flows):
        for flow in flows:
            write_table(incoming / f"{flow}.csv", flow)
            support.wait_until(lambda flow=flow: read_flow() == flow, 40)
        site.process.terminate()
        site.process.wait()

    upload_flows(10)
    shutil.copytree(state := directory / "state", image := support.DIRECTORY / "image")
    site.start_process("--servers", 1)
    upload_flows(*([20] if support.IS_CONTROL else [15, 20]))
    support.run_command("site", "backup", directory, backup := support.DIRECTORY / "backup.zip")
    shutil.rmtree(state)
    image.rename(state)
    with suppress(subprocess.CalledProcessError):  # it reports the difference
        support.run_command("site", "restore", directory, backup)
    for path in state.glob("differences-*/different.csv"):
        support.run_command("site", "import", directory, path, "--overwrite")
    restored_flow = read_flow()
    write_table(path := support.DIRECTORY / "correction.csv", 30)
    support.run_command("site", "import", directory, path, "--overwrite")
    site.start_process("--servers", 1)
    support.wait_until(site.list_detectors)
    time.sleep(15)
    flow = read_flow()
    return flow != 30, f"the flow was {restored_flow}, was corrected to 30, and is {flow}"


support.run_script(check_correction)

"""QU4: a recovered replica sends embeddings to a removed member before its first poll.

Site b is removed while it and one replica of site a are stopped. The other replicas and the
registrar are then lost. The control restores a backup from before the removal instead.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "record"))
from support import IS_CONTROL, Server, run_test, start_servers, wait_until


def test_recovery(region):
    site, neighbor = region.create_sites("ab")
    start_servers([site, neighbor])
    site.run_command("backup", backup := region.root / "a.zip")
    replicas = [site, site.add_replica(), survivor := site.add_replica()]
    time.sleep(8)
    wait_until(neighbor.list_neighbors, 30, "the edge")
    for server in (survivor, neighbor):
        server.stop_process()
    region.run_command("remove", "b")
    wait_until(lambda: site.get_json("/v1/status").get("neighbors") == {}, 30, "the removal")
    region.stop_registrar()
    for replica in replicas:
        replica.stop_process(signal.SIGKILL)
    if IS_CONTROL:
        survivor = Server(region, "a", region.root / "restored", site.program)
        survivor.run_command("restore", backup, "--restore-access")
        survivor.run_command("force-recovery", check=False)
    else:
        survivor.run_command("replica recover", "--yes", "--accept-loss")
    start_servers([survivor, neighbor])
    sender_ids = wait_until(neighbor.list_neighbors, 15)
    return bool(sender_ids), f"the removed member gets embeddings from {sender_ids}"


run_test(test_recovery)

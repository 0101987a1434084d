import os

from verification.harness.processes import SiteProcesses
from verification.region import Site


def test_each_site_has_its_own_session_and_so_its_own_cpu_weight(tmp_path):
    site = Site("s000", "http://127.0.0.1:1", "", "", [], [], str(tmp_path), None)
    with SiteProcesses(tmp_path) as processes:
        processes.start_sites([site])
        pid = processes.get_process(site).pid
        assert os.getsid(pid) == pid

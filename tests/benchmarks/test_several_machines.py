"""The parts of the benchmark for several machines that decide what its check counts."""

import threading

import numpy as np

from benchmarks.several_machines import monitor
from benchmarks.several_machines.events import Outage
from benchmarks.several_machines.report import check_packets, convert_outages
from verification.clock import OFFSET_US, get_time
from verification.peer_traffic import PACKET_DTYPE
from verification.region import Region, Replica, Site


def create_site(site_id: str, *hosts: str) -> Site:
    replicas = tuple(Replica(f"https://{host}:7101", "", None) for host in hosts)
    url = replicas[0].url
    return Site(site_id, url, "", "", [], ["d"], "", None, 7100, replicas * (len(hosts) > 1))


REGION = Region([create_site("hub", "a", "b", "c"), create_site("small", "c")], 0, 0.5, 60)


def test_outage_of_a_replicated_site_lasts_while_it_lacks_a_majority():
    outages = [Outage("one", "b", 1, 2)]
    outages += [Outage("all", "a", 10, 22), Outage("all", "b", 11, 20), Outage("all", "c", 12, 21)]
    faults = convert_outages(REGION, outages)
    assert [(x.name, x.kind, x.site_ids, x.start, x.end) for x in faults] == [
        ("one", "minority", ["hub"], 1, 2),
        ("all", "majority", ["hub"], 11, 21),
        ("all", "power_loss", ["small"], 12, 21),
    ]


def test_packets_of_all_replicas_count_together_and_a_site_without_packets_fails(tmp_path):
    for host, time in (("a", 5.0), ("b", 5.9)):
        np.array([(time, 0, 60_000)], PACKET_DTYPE).tofile(tmp_path / f"packets-{host}.bin")
    findings, peaks = check_packets(REGION, tmp_path)
    assert peaks == {1: 120_000, 10: 120_000}
    assert [finding.violation_count for finding in findings] == [2, 1]


def test_clock_offset_follows_the_other_machine(monkeypatch):
    def read_clock() -> float:
        return get_time() + 3600 * (threading.current_thread() is not client_thread)

    client_thread = threading.current_thread()
    monkeypatch.setattr(monitor, "get_time", read_clock)
    with monitor.TimeServer(("127.0.0.1", 0), monitor.TimeHandler) as server:
        threading.Thread(target=server.handle_request).start()
        offset_us = monitor.measure_clock_offset_us(*server.server_address)
    assert abs(offset_us - OFFSET_US - 3600e6) < 1e6

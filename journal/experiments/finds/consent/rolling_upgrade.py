"""A region of the release in OLD_BIN upgrades one party at a time. Site `a` has three replicas.

After each step the maintainer disconnects and connects `a` and `b`, and all edges must follow.
An upgraded site withholds its pools until the next interval of 60 s.
"""

import os
import time

from support import Site, log, run_test, select_release, wait_until

OPTIONS = "--accept-neighbors", "--poll-interval", 1


def test(region):
    old_bin, failures = os.environ["OLD_BIN"], []
    select_release(old_bin)
    region.create_manifest([("a", "b"), ("b", "c")])
    region.start_registrar()
    first, second, third = sites = [Site(region, site_id) for site_id in "abc"]
    for site in sites:
        site.enroll(*OPTIONS)
        site.import_history()
        region.allocate_ports(2)
        site.start_process()
    second.wait_for_neighbors("a", "c", timeout_s=100)
    first_port = region.allocate_ports(1)
    replicas = [first, first.add_replica("--first-port", first_port), first.add_replica()]

    def check_edges(step):
        def list_neighbors(site):
            return set(site.get_neighbor_steps())

        def is_connected():
            has_edges = all(list_neighbors(item) == {"b"} for item in (*replicas, third))
            return has_edges and list_neighbors(second) == {"a", "c"}

        results = [bool(wait_until(is_connected, 100))]
        region.run_command("disconnect", "a", "b")
        results += [
            bool(
                wait_until(
                    lambda: (
                        "b" not in first.read_file("site.toml").get("approved_fingerprints", {})
                    ),
                    30,
                )
            )
        ]
        time.sleep(3)
        region.run_command("connect", "a", "b")
        results += [bool(wait_until(is_connected, 100))]
        log(step, results, [item.list_problems() for item in (*replicas, second, third)])
        if not all(results):
            failures.append(step)

    def count_certificates(site_id="b"):
        return len(region.read_manifest()["sites"][site_id]["certificates"])

    def upgrade_site(*members):
        for member in members:
            member.stop_process()
        select_release(None)
        for member in members:
            member.start_process()
        wait_until(lambda: members[0].get_json("/v1/forecast"), 90, "a forecast after the upgrade")

    check_edges("before")
    region.stop_process(region.registrar)
    select_release(None)
    region.start_registrar()
    check_edges("registrar")
    upgrade_site(second)
    check_edges("site b")
    second.run_command("rotate-certificate")
    wait_until(lambda: count_certificates() == 1, 90, "the end of the rotation")
    check_edges("rotation")
    upgrade_site(*replicas)
    check_edges("site a")
    first.run_command("rotate-certificate")
    wait_until(lambda: count_certificates("a") == 1, 90, "the end of the rotation")
    check_edges("replicated rotation")
    upgrade_site(third)
    check_edges("site c")
    return bool(failures), f"failed steps: {failures}"


run_test(test)

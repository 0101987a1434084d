"""QR6: `site force-recovery` at a replica has no effect once another one is the trainer.

A site without neighbors is restored, is started, and gets two replicas. The operator then follows
the remedy of `recovering` at the first one. --control adds no replicas.
"""

import time

from support import IS_CONTROL, Server, SetupError, log, run_test, start_servers, wait_until


def test_recovery(region):
    (original,) = region.create_sites("a")
    start_servers([original])
    original.run_command("backup", backup := region.root / "a.zip")
    original.stop_process()
    site = Server(region, "a", region.root / "restored", original.program)
    site.run_command("restore", backup, "--restore-access")
    site.start_process()
    wait_until(lambda: "recovering" in site.list_problems(), 30, "the problem `recovering`")
    try:
        for _ in range(0 if IS_CONTROL else 2):
            site.add_replica(starts=False).start_process()
    except SetupError as error:
        log("`replica add` is refused:", error)
    time.sleep(15)
    site.stop_process()
    time.sleep(2)
    log(site.run_command("force-recovery").output)
    site.start_process()
    wait_until(site.is_ready, 60)
    status, reply = site.send_request("/v1/forecast")
    return status != 200, f"a forecast gets {status} {reply!s:.120}"


run_test(test_recovery)

"""Check the documented guarantees besides P1-P9 on a region in the new DIRECTORY, under load.

The sites run under `cluster up` on loopback. Exits with status 1 if a guarantee does not hold, or
if a response violated P3, P4 or P5 meanwhile.
"""

import os
import resource
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import click

from verification.checks.responses import check_responses
from verification.checks.timeline import load_timeline
from verification.client import SiteClient
from verification.clock import get_time
from verification.harness.commands import SPLITCAST, create_region, run_command, start_process
from verification.harness.deployment import request_forecast, wait_until
from verification.harness.disk_scenarios import get_state_directory
from verification.harness.supervisor import SupervisedProcesses
from verification.host_faults import restart_sites
from verification.load_generator.runner import Workload, generate_load
from verification.record import Fault, append_events
from verification.region import Site, load_region
from verification.signals import list_descendants, set_site_limit, wait_for_exit

SITE_COUNT = 9
RELOAD_TIMEOUT_S = 1.0
START_TIMEOUT_S = 20.0


def require_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"got {actual!r}, expected {expected!r}")


def wait_for_value(get_value: Callable[[], object], expected: object, timeout_s: float) -> None:
    if not wait_until(lambda: get_value() == expected, timeout_s):
        raise AssertionError(f"got {get_value()!r} after {timeout_s} s, expected {expected!r}")


def wait_until_joint(site: Site) -> None:
    wait_for_value(lambda: request_forecast(site)[1].get("mode"), "joint", START_TIMEOUT_S)


def request_status(site: Site) -> tuple[int, dict]:
    with SiteClient(site) as client:
        return client.send_request("/v1/status")


def post_flows(site: Site, flows: dict[int, float | None]) -> tuple[int, dict]:
    with SiteClient(site) as client:
        return client.post_readings(site.detectors[0], flows)


def get_past_timestamp() -> int:
    return int(time.time()) // 60 * 60 - 3600


def check_token_scopes(site: Site) -> None:
    """A write token cannot read, a read token cannot write, and an unknown token can do neither"""
    for read_token, write_token, expected in (
        (site.write_token, site.read_token, 403),
        ("unknown", "unknown", 401),
    ):
        other = replace(site, read_token=read_token, write_token=write_token)
        replies = request_forecast(other), request_status(other), post_flows(other, {60: 1.0})
        require_equal([status for status, _ in replies], [expected] * 3)


def check_row_validation(site: Site) -> None:
    """Bad rows are rejected alone; a repeated reading replaces, and a missing one erases nothing"""
    past = get_past_timestamp()
    _, reply = post_flows(site, {past + 7200: 1.0, past - 60: -1.0, past: 5.25, past + 60: 6.25})
    require_equal(reply["rejected_by_cause"], {"future": 1, "negative": 1})
    post_flows(site, {past: None, past + 60: 7.25})
    export = run_command(*SPLITCAST, "site", "export", site.directory)
    rows = [line.split(",") for line in export.splitlines()]
    require_equal([row[2] for row in rows if row[2].endswith(".25")], ["5.25", "7.25"])


def check_invalid_settings(site: Site) -> None:
    """An invalid site.toml keeps the previous settings, and the status names the cause"""
    path = Path(site.directory, "site.toml")
    settings = path.read_text()
    path.write_text("fallback = [")
    try:
        time.sleep(RELOAD_TIMEOUT_S)
        status = request_status(site)[1]
        require_equal(("site.toml" in str(status["problems"]), status["mode"]), (True, "joint"))
    finally:
        path.write_text(settings)
    wait_for_value(lambda: request_status(site)[1]["problems"], [], RELOAD_TIMEOUT_S)


def check_token_revocation(site: Site) -> None:
    """A removed token stops working on an open connection, without a restart"""
    path = Path(site.directory, "site.toml")
    settings = path.read_text()
    with SiteClient(site) as client:
        require_equal(client.send_request("/v1/forecast")[0], 200)
        run_command(*SPLITCAST, "site", "rotate-token", site.directory, "read")
        try:
            wait_for_value(lambda: client.send_request("/v1/forecast")[0], 401, RELOAD_TIMEOUT_S)
        finally:
            path.write_text(settings)


def check_directory_lock(site: Site) -> None:
    """A running site can be neither started again nor restored"""
    backup = Path(site.directory).with_suffix(".zip")
    run_command(*SPLITCAST, "site", "backup", site.directory, backup)
    for arguments in (["run", site.directory], ["restore", site.directory, backup]):
        command = [*SPLITCAST, "site", *arguments]
        process = subprocess.run(command, capture_output=True, timeout=START_TIMEOUT_S)
        require_equal((process.returncode, b"running" in process.stderr), (1, True))


def check_deleted_state(site: Site) -> None:
    """A site whose state/ is deleted confirms no write, and restarts with a new model_id"""
    model_id = request_status(site)[1]["model_id"]
    get_state_directory(site).rename(Path(site.directory, "deleted"))
    workers = list_descendants(site.pid)
    shutil.rmtree(Path(site.directory, "deleted"))
    require_equal(post_flows(site, {get_past_timestamp(): 1.0})[0] == 200, False)
    wait_for_exit(workers)

    def has_new_model_id() -> bool:  # the server exits too, so a request may be refused
        return request_status(site)[1].get("model_id", model_id) != model_id

    wait_for_value(has_new_model_id, True, START_TIMEOUT_S)
    wait_until_joint(site)


def check_start_without_writes(site: Site) -> None:
    """A site that starts while every write fails answers 503 until it can save a step"""
    limit = resource.RLIMIT_FSIZE
    with restart_sites([site]):
        command = ["prlimit", "--fsize=0:unlimited", *SPLITCAST, "site", "run", site.directory]
        with start_process(*command, stderr=subprocess.DEVNULL) as process:
            try:
                wait_for_value(lambda: request_forecast(site)[0], 503, START_TIMEOUT_S)
                require_equal(wait_until(lambda: request_forecast(site)[0] != 503, 5.0), False)
                set_site_limit(process.pid, limit, resource.getrlimit(limit))
                wait_until_joint(site)
            finally:
                process.kill()


def check_deleted_readings(site: Site) -> None:
    """A site whose state/readings is deleted answers readings with 507, and keeps serving"""
    shutil.rmtree(get_state_directory(site) / "readings")
    write_status = post_flows(site, {get_past_timestamp(): 1.0})[0]
    require_equal((write_status, request_forecast(site)[0]), (507, 200))


CHECKS = (
    check_token_scopes,
    check_row_validation,
    check_invalid_settings,
    check_token_revocation,
    check_directory_lock,
    check_deleted_state,
    check_start_without_writes,
    check_deleted_readings,
)


def run_check(check: Callable[[Site], None], site: Site) -> bool:
    try:
        wait_until_joint(site)
        check(site)
    except AssertionError as error:
        print(f"FAILED  {check.__doc__}: {error}")
        return False
    print(f"holds   {check.__doc__}")
    return True


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(resolve_path=True, path_type=Path))
@click.option("--base-port", default=7100, show_default=True)
def main(directory: Path, base_port: int) -> None:
    options = ["--sites", SITE_COUNT, "--history-days", 2, "--base-port", base_port]
    region = create_region(directory, *options)
    workload = Workload(rate=2000, duration_s=3600, connection_count=100, process_count=1)
    with SupervisedProcesses(directory, ",".join(map(str, os.sched_getaffinity(0)))):
        for site in region.sites:
            wait_until_joint(site)
        region = load_region(directory)  # with the process ids
        with generate_load(region, workload, directory / "record"):
            outcomes = []
            for check, site in zip(CHECKS, region.sites, strict=False):
                start = get_time()
                outcomes.append(run_check(check, site))
                if check is check_deleted_state:
                    fault = Fault("deleted-state", "empty_disk", [site.site_id], start, get_time())
                    append_events(directory / "record", [fault])
    for finding in check_responses(load_timeline(directory / "record")):
        counts = f"{finding.violation_count:,} violations in {finding.checked_count:,}"
        print(f"{finding.promise}      {finding.description}: {counts}")
        outcomes.append(not finding.violation_count)
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()

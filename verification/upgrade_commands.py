"""The commands and options that the user docs of release 0.3.0 show, run on an upgraded region."""

import json
import time
from collections.abc import Callable

from tests.support.cluster import reserve_ports, wait_until
from verification.upgrade_client import Checks, Installation, SiteClient

# The options of `site import`, a file's lines separated by spaces, and the flow that it means.
IMPORTS = [
    ("--timestamp-column T --detector-column D --flow-column F", "T,D,F DAYT08:00Z,city0,7", 7),
    ("--date-column A --timestamp-column B --detector city0", "A;B;flow DAY;08:00;7", 7),
    ("--time-zone Asia/Tokyo --quantity flow", "timestamp,city0,city1 DAYT08:00,7,7", 7),
    ("--date-order ymd --flow-unit veh/h", "timestamp,detector_id,flow DAYT08:00,city0,420", 7),
    ("--source-interval 30", "timestamp,city0 DAYT08:00:00,3 DAYT08:00:30,4", 7),
    ("--decimal-mark , --json", "timestamp;city0 DAYT08:00;7,500", 7.5),
    ("--error-codes 255,999", "timestamp,city0 DAYT08:00,7 DAYT08:01,255", 7),
    (
        "--speed-column V --speed-unit mph --occupancy-column O --occupancy-unit percent",
        "timestamp,detector_id,flow,V,O DAYT08:00,city0,7,50,10",
        7,
    ),
    (
        "--start DAYT08:00:00Z",
        '<detector><interval\tbegin="0"\tend="60"\tid="city0"\tnVehContrib="7"/></detector>',
        7,
    ),
]


def check_commands(checks: Checks, installation: Installation, *commands: str) -> None:
    for command in commands:
        try:
            installation.run_command(command)
            checks.expect(True, command)
        except RuntimeError as error:
            checks.expect(False, command, error)


def check_imports(checks: Checks, new: Installation) -> None:
    for index, (options, content, _) in enumerate(IMPORTS):
        day = f"2024-03-{13 + index}"
        path = new.working_directory / f"import{index}.txt"
        path.write_text(content.replace(" ", "\n").replace("DAY", day) + "\n")
        command = f"site import city {path.name} {options.replace('DAY', day)}"
        check_commands(checks, new, f"{command} --dry-run", command, command)
    stored = new.export_readings("city")
    flows = [flow for (start, key), flow in stored.items() if start < "2025" and key == "city0"]
    checks.expect(flows == [flow for *_, flow in IMPORTS], "imports store their values", flows)


def check_site_commands(
    checks: Checks,
    new: Installation,
    clients: list[SiteClient],
    wait_until_joint: Callable[[list[SiteClient]], None],
) -> None:
    """Follow "Change a running region" of docs/operations.md."""
    city, directory = clients[0], new.working_directory
    joins = [f"site join {client.directory.name} region.toml --yes" for client in clients]
    publication = ["region add region.toml city/card.toml", *joins]
    check_imports(checks, new)
    detector_ids = [f"city{number}" for number in (0, 1, 2, 4, 5, 6, 7, 8)]
    (directory / "city.csv").write_text("\n".join(["detector_id", *detector_ids]))
    (directory / "backups").mkdir()
    for commands in [
        ["site update city --detectors city.csv", *publication],
        ["site update city --advertise-host localhost", *publication],
        ["region connect region.toml city toll", *joins],
        ["region disconnect region.toml city toll", *joins],
        ["site block city ring", "site unblock city ring"],
        ["site rotate-certificate city", *publication],
        ["site rotate-certificate city --finish", *publication],
        ["site rotate-api-certificate city --name localhost", "site backup city backups"],
        [
            "site doctor city",
            "site doctor toll --json",
            "site audit city",
            "site audit city --json",
        ],
    ]:
        check_commands(checks, new, *commands)
        time.sleep(1.5)
        wait_until_joint(clients)
    checks.expect(
        list(city.get_json("/v1/forecast")["forecasts"]) == detector_ids, "city has its detectors"
    )
    check_commands(checks, new, "site rotate-token city read --keep-old")
    time.sleep(1.5)
    checks.expect(city.get_mode(), "the old read token works until --finish")
    check_commands(checks, new, "site rotate-token city read --finish")
    wait_until(lambda: city.send_request("/v1/forecast")[0] == 401)
    city.read_token = new.run_command("site token city operator").strip()
    series = city.get_json("/v1/series?detector=city0")
    checks.expect(series["actual"] and "15" in series["forecasts"], "/v1/series", series)
    check_commands(checks, new, "site rotate-token city write", "region remove region.toml toll")


def check_region_commands(checks: Checks, new: Installation) -> None:
    """`region` is a running synthetic region."""
    directory = new.working_directory
    with new.start_command("feed region --acknowledgments acknowledged.jsonl"):
        path = directory / "acknowledged.jsonl"
        text = wait_until(lambda: path.exists() and "\n" in (x := path.read_text()) and x, 90)
    keys = set(json.loads(text.splitlines()[0]))
    checks.expect(keys >= {"site_id", "acknowledged_at", "readings"}, "feed acknowledges", keys)
    ids = [f"{site_id}{number}" for site_id in "ab" for number in range(6)]
    (directory / "detectors.csv").write_text(
        "\n".join(["detector_id,site_id", *(f"{key},{key[0]}" for key in ids)])
    )
    (directory / "links.csv").write_text("from_detector,to_detector,distance_m\na5,b0,500\n")
    rows = (
        [1_704_067_200 + 900 * index, *(50 + (index * index + n) % 13 for n in range(len(ids)))]
        for index in range(4 * 96)
    )
    lines = (",".join(map(str, row)) for row in [["timestamp", *ids], *rows])
    (directory / "readings.csv").write_text("\n".join(lines))
    inputs = "--topology . --readings readings.csv"
    parameters = "--seed 1 --time-zone Europe/Berlin --target speed"
    check_commands(
        checks,
        new,
        "cluster inventory region",
        "region create two --sites 4 --uneven --hosts alpha,beta --no-history --plain-http "
        "--fallback strict --peer-budget 20000 --interval 300 --holidays US-CA --step-period 1 "
        "--history-days 2",
        "region generate-history two --host alpha",
        f"region create replay {inputs} {parameters} --unit mph --replay "
        f"--base-port {reserve_ports(4)}",
        "site force-recovery replay/sites/a",
        f"evaluate {inputs} {parameters} --span middle --initial-updates 50 --updates-per-hour 8 "
        "--model group_size=6 --json --plot report.png "
        "--variants joint,local,no_gradient,fallback,pooled,profile,persistence,frozen,failures",
        f"leakage {inputs} {parameters} --site a --untrained --json --initial-updates 200",
        "simulate --seed 35 --schedules 1 --show-faults --sites 3 --digest-model",
        "demo --sites 3 --seed 1 --duration 5",
    )
    with new.start_command("cluster up replay --no-restart"):
        wait_until((directory / "replay/cluster.json").exists)
        command = "feed replay --readings readings.csv --speed 90000"
        check_commands(checks, new, f"{command} --start 2024-01-04 --end 2024-01-05")

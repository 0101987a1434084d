"""Running sites pull feeds, in a process of their own, through crashes and failovers."""

import json
import subprocess
import sys
import time
from pathlib import Path

import psutil

from splitcast.cluster.inventory import build_inventory
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    run_command,
    send_request,
    start_command,
    wait_until,
)
from tests.support.feed_servers import format_reply, needs_mosquitto, run_broker, run_feed_server
from tests.support.replicas import export_readings, post_reading, run_site, wait_for_roles

SECRET = "secret-of-the-agency"
MAPPING = """
format = "json"
records = "rows"
detector = "id"
time = "t"
time_position = "start"
period = 60
flow = {value = "rate", unit = "veh/h"}
"""
# The worker is forked from the server, and so inherits the replaced method.
ENDLESS_SCREENING_PROGRAM = """
import runpy, threading
from splitcast.worker.maintenance import Maintenance
Maintenance.run_queue = Maintenance.run_passes = lambda _: threading.Event().wait()
runpy.run_module("splitcast", run_name="__main__")
"""


def format_rows(flows):
    """`flows` are those of a0 by timestamp. Each has another operator's record beside it."""
    rows = [{"id": key, "t": t, "rate": 60 * n} for t, n in flows.items() for key in ("a0", "x")]
    return json.dumps({"rows": rows})


def list_source_processes(pid):
    def is_source(process):
        try:
            return "splitcast source" in " ".join(process.cmdline())
        except psutil.Error:
            return False

    return list(filter(is_source, psutil.Process(pid).children(recursive=True)))


def read_flows(site):
    """Return the flows of a0 from 500 on, which the region's history never has."""
    rows = (line.split(",") for line in export_readings(site).splitlines())
    return [flow for row in rows if row[1] == "a0" and (flow := float(row[2])) >= 500]


def list_problem_codes(site):
    return [problem["code"] for problem in get_json(site, "/v1/status").get("problem_details", [])]


def wait_for_polls(feed):
    """The third request from now proves that a whole poll has been stored."""
    count = len(feed.requests) + 3
    wait_until(lambda: len(feed.requests) >= count)


def write_options(directory):
    (directory / "mapping.toml").write_text(MAPPING)
    (directory / "secret").write_text(SECRET)
    return "--mapping", directory / "mapping.toml", "--secret", f"key={directory / 'secret'}"


def test_site_pulls_a_url_and_keeps_a_correction_across_a_crash(tmp_path):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    start = int(time.time()) // 60 * 60 - 600
    flows, log_path = {start: 501, start + 60: 502}, tmp_path / "site.log"
    with (
        run_feed_server(lambda _: format_reply(format_rows(flows))) as feed,
        log_path.open("w") as log,
    ):
        command = "site", "source", site.directory, "agency"
        options = "--url", feed.url + "/?key={{key}}", "--every", 0.2, *write_options(tmp_path)
        assert ",a0,502," in run_command(*command, *options, "--dry-run").stdout
        with start_command("site", "run", site.directory, stderr=log) as server:
            wait_until(lambda: get_json(site, "/v1/status"))
            assert not list_source_processes(server.pid) and not read_flows(site)
            run_command(*command, *options)
            wait_for_polls(feed)
            assert read_flows(site) == [501, 502]
            assert post_reading(site, start, 777).status == 200
            (process,) = list_source_processes(server.pid)
            server.kill()
            wait_until(lambda: not process.is_running() or process.status() == "zombie")
        flows[start + 120] = 503
        with start_command("site", "run", site.directory, stderr=log) as server:
            wait_for_polls(feed)
            assert read_flows(site) == [777, 502, 503]
            feed.answer_request = lambda request: format_reply(request.path)
            wait_until(lambda: "source_malformed" in list_problem_codes(site))
            assert SECRET not in json.dumps(get_json(site, "/v1/status"))
            result = run_command(*command, "--dry-run", check=False)
            assert result.returncode == 1 and "not valid JSON" in result.stderr
            (process,) = list_source_processes(server.pid)
            process.kill()
            wait_until(lambda: set(list_source_processes(server.pid)) - {process})
            run_command(*command, "--delete")
            wait_until(lambda: not list_source_processes(server.pid))
    assert "source_malformed" in log_path.read_text() and SECRET not in log_path.read_text()


def test_site_pulls_while_it_screens_its_history(tmp_path):
    """That takes minutes at a large site, and a feed may keep only its newest readings."""
    site = build_inventory(create_two_site_region(tmp_path))[0]
    rows = format_rows({int(time.time()) // 60 * 60 - 600: 501})
    with run_feed_server(lambda _: format_reply(rows)) as feed:
        options = "--url", feed.url + "/?key={{key}}", "--every", 0.2, *write_options(tmp_path)
        run_command("site", "source", site.directory, "agency", *options)
        command = sys.executable, "-c", ENDLESS_SCREENING_PROGRAM, "site", "run", site.directory
        with subprocess.Popen(command) as server:
            try:
                wait_for_polls(feed)
                assert read_flows(site) == [501]
            finally:
                server.kill()


@needs_mosquitto
def test_only_the_trainer_pulls_and_a_failover_loses_and_replaces_nothing(tmp_path):
    start = int(time.time()) // 60 * 60 - 600
    flows, options = {start: 501}, write_options(tmp_path)
    with (
        run_feed_server(lambda _: format_reply(format_rows(flows))) as feed,
        run_broker(tmp_path) as broker,
        run_site(tmp_path, 3) as site,
    ):
        trainer, followers = wait_for_roles(site.replicas)
        command = "site", "source", followers[0].directory
        broker.publish_messages(format_rows({start + 120: 601}), retain=True)
        run_command(*command, "web", "--url", feed.url + "/{{key}}", "--every", 0.2, *options)
        run_command(*command, "broker", "--mqtt", broker.url, *options[:2])
        wait_until(lambda: read_flows(followers[0]) == [501, 601])

        def count_sources():
            return sorted(len(list_source_processes(site.get_pid(x))) for x in site.replicas)

        wait_until(lambda: count_sources() == [0, 0, 2])
        for timestamp in (start, start + 120):
            wait_until(lambda t=timestamp: post_reading(followers[0], t, 777).status == 200)
        trainer, followers = wait_for_roles(site.replicas)
        site.kill_replicas(trainer)
        flows[start + 60] = 502
        broker.publish_messages(format_rows({start + 180: 602}))
        wait_for_roles(followers)
        for replica in followers:
            wait_until(lambda x=replica: read_flows(x) == [777, 502, 777, 602])
        files = [path for x in site.replicas for path in Path(x.directory).rglob("*")]
    assert not any(SECRET.encode() in path.read_bytes() for path in files if path.is_file())


def test_steady_pulled_speeds_give_a_new_site_its_travel_times(tmp_path):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    end = int(time.time()) // 60 * 60
    rows = (
        f"{end - 60 * age},a{index},{20 + age % 7},72\n"
        for age in range(1, 60)
        for index in range(6)
    )
    (incoming := tmp_path / "incoming").mkdir()
    (incoming / "hour.csv").write_text("timestamp,detector_id,flow,speed\n" + "".join(rows))
    (tmp_path / "routes.csv").write_text("route_id,detector_id,length_m\nr,a0,500\nr,a1,1500\n")
    with start_command("site", "run", site.directory):
        wait_until(lambda: get_json(site, "/v1/forecast"))
        run_command("site", "source", site.directory, "files", "--directory", incoming)
        run_command("site", "routes", site.directory, tmp_path / "routes.csv")
        seconds = wait_until(lambda: get_json(site, "/v1/routes/r").get("travel_time_s", [None])[0])
        assert 80 < seconds < 125  # 2 km at 72 km/h take 100 s
        (route,) = get_json(site, "/v1/routes")["routes"]
        assert (route["route_id"], route["missing_detectors"]) == ("r", [])
        sample = b'splitcast_route_travel_time_seconds{route="r",horizon_min="15"}'
        wait_until(lambda: sample in send_request(site, "/metrics/forecasts").body)


def test_hung_process_is_reported_and_replaced(tmp_path):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    flows, log_path = {(start := int(time.time()) // 60 * 60 - 600): 501}, tmp_path / "site.log"
    with (
        run_feed_server(lambda _: format_reply(format_rows(flows))) as feed,
        log_path.open("w") as log,
        start_command("site", "run", site.directory, stderr=log) as server,
    ):
        options = "--url", feed.url, "--every", 0.2, "--timeout", 1, *write_options(tmp_path)
        run_command("site", "source", site.directory, "agency", *options)
        wait_until(lambda: read_flows(site))
        list_source_processes(server.pid)[0].suspend()
        wait_until(lambda: "has hung" in log_path.read_text())
        flows[start + 60] = 502
        wait_until(lambda: read_flows(site) == [501, 502])

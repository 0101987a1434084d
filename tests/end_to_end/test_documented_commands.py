"""Every `splitcast site` example of the manual leaves a running site healthy."""

import os
import re
import shlex
import signal
import time
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime, timedelta
from urllib.parse import urlsplit

import pytest

from tests.support.cluster import (
    create_two_site_region,
    get_json,
    run_cluster,
    run_command,
    wait_until,
)
from tests.support.datex import Value, format_site_table
from tests.support.feed_servers import MOSQUITTO, format_reply, run_broker, run_feed_server
from tests.support.replicas import list_replicas, post_reading
from tests.test_documentation import PAGES, ROOT

EXAMPLE = re.compile(r"(?:^|\$\()splitcast site ([a-z-]+) \S+([^#)\n]*)", re.MULTILINE)
FLOWS_JSON = """{"stations": [{"id": "a0", "end": "2024-01-10T07:31:00Z",
    "lanes": [{"number": 1, "rate": 720, "mph": 61, "status": "ok"}]}]}"""
OFFLINE_COMMANDS = ("init", "run", "restore", "force-recovery")
# test_signed_membership.py runs the examples that need a maintainer.
MEMBERSHIP_PLACEHOLDER = re.compile("INVITATION|--trust FINGERPRINT")
# These may exit with status 1: no detector is shifted, and the machine may be overloaded.
EXPECTED_OUTPUTS = {"confirm-level": "detector", "doctor": "state: intact"}


def list_examples():
    text = "\n".join(page.read_text() for page in PAGES)
    examples = dict.fromkeys((name, options.strip()) for name, options in EXAMPLE.findall(text))
    return [
        (name, options)
        for name, options in examples
        if name not in OFFLINE_COMMANDS and not MEMBERSHIP_PLACEHOLDER.search(options)
    ]


@contextmanager
def run_example_feeds(directory):
    """Yield the replacement of each address and path in the examples of pulled sources."""

    def answer_request(request):
        if request.path.startswith("/sites"):
            return format_reply(format_site_table(3, [Value("Flow", 60)]))
        return format_reply(FLOWS_JSON)

    (directory / "incoming").mkdir()
    (directory / "agency.key").write_text("example")
    (directory / "flows.json").write_text(FLOWS_JSON)
    mapping = re.search(r"(?s)```toml\n(.*?)```", (ROOT / "docs" / "mappings.md").read_text())[1]
    (directory / "flows.toml").write_text(mapping)
    with ExitStack() as stack:
        feed = stack.enter_context(run_feed_server(answer_request))
        # Without Mosquitto, the source only reports that this server is no broker.
        broker = stack.enter_context(run_broker(directory)) if MOSQUITTO else feed
        yield {
            "https://feeds.example.org": feed.url,
            "mqtt://broker.example.org": f"mqtt://{urlsplit(broker.url).netloc}",
            "/etc/splitcast/": "",
            "/srv/": "",
        }


def run_example(name, options, site_directory, directory):
    next_year = (datetime.now(UTC) + timedelta(days=400)).year
    for pattern, value in (
        (r"[][]", ""),
        (r"(?i)\ba,b\b", "a0,a1"),
        (r"/mnt/backups", "."),
        (r"--expires \d{4}", f"--expires {next_year}"),
    ):
        options = re.sub(pattern, value, options)
    if name == "plan":
        options = re.sub(r"\d{4}(?=-)", str(next_year), options)
    if name == "delete":
        options += " --yes"
    if name == "undo" and "--repeated" not in options:  # `check_health` may repeat its post
        options += " --repeated undo"
    if "CHANGE_ID" in options:
        changes = run_command("site", "changes", site_directory, "--json").stdout
        options = options.replace("CHANGE_ID", re.search(r'"change_id": ?"(\w+)"', changes)[1])
    column = "Sum_Volume" if "Sum_Volume" in options else "flow"
    for file_name, day in (("history.csv", 8), ("counts.csv", 9), ("last_post.csv", 9)):
        rows = "".join(f"2024-01-0{day}T07:3{minute}:00Z,a0,61\n" for minute in range(5))
        (directory / file_name).write_text(f"timestamp,detector_id,{column}\n{rows}")
    options, _, output_name = options.partition("> ")
    arguments = "site", name, site_directory, *shlex.split(options)
    result = run_command(*arguments, check=name not in EXPECTED_OUTPUTS, cwd=directory)
    assert EXPECTED_OUTPUTS.get(name, "") in result.stdout + result.stderr
    if output_name:
        (directory / output_name).write_text(result.stdout)


def check_health(replica):
    step = wait_until(lambda: get_json(replica, "/v1/forecast"))["step"]
    wait_until(lambda: get_json(replica, "/v1/forecast").get("step", 0) > step)
    wait_until(lambda: post_reading(replica, int(time.time()) // 60 * 60 - 60, 20).status == 200)


@pytest.mark.parametrize("arguments", [(), ("--site-replicas", "a", 3)], ids=["alone", "replicas"])
def test_site_trains_stores_and_restarts_after_the_examples(tmp_path, arguments):
    with (
        run_example_feeds(tmp_path) as replacements,
        run_cluster(create_two_site_region(tmp_path, *arguments)) as cluster,
    ):
        cluster.wait_until_joint()
        site = cluster.sites["a"]
        (tmp_path / "detectors.csv").write_text("detector_id\na0\na1\na2\na3\na4\na5\n")
        (tmp_path / "routes.csv").write_text("route_id,detector_id,length_m\nr,a0,500\n")
        assert len(list_examples()) > 15
        for name, options in list_examples():
            if name == "revoke-token":  # the site must also start with the token
                restart_site(cluster)
            for text, replacement in replacements.items():
                options = options.replace(text, replacement)
            assert name != "source" or "example" not in options
            run_example(name, options, site.directory, tmp_path)
        check_health(site)
        restart_site(cluster)


def restart_site(cluster):
    pids = {replica.pid for replica in list_replicas(cluster, "a")}
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: all(x.pid and x.pid not in pids for x in list_replicas(cluster, "a")))
    for replica in list_replicas(cluster, "a"):
        check_health(replica)

"""Times each feature that is new in 0.7.0, through each of its interfaces.

    python journal/experiments/feature_timings.py DIRECTORY DETECTOR_COUNT BASE_PORT

All inputs are invented here. Each line has the wall seconds and, for a command, its CPU seconds.
"""

import json
import math
import random
import re
import resource
import shutil
import statistics
import subprocess
import sys
import time
import urllib.request
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from playwright.sync_api import sync_playwright

from splitcast.client import Client

DIRECTORY, COUNT, PORT = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
COMMAND = [sys.executable, "-m", "splitcast"]
URL, NOW = f"http://127.0.0.1:{PORT + 1}", int(time.time()) // 300 * 300
IDS = [f"loop-{index}" for index in range(COUNT)]
MAPPING = """format = "{}"
records = {}
detector = "{}"
lane = "{}"
lane_count = 3
time = "{}"
time_position = "start"
period = 300
[flow]
value = "count"
unit = "veh/interval"
[speed]
value = "kmh"
unit = "km/h"
"""
generator = random.Random(47)


def write_file(name, text):
    (DIRECTORY / name).write_text(text if isinstance(text, str) else "\n".join(text) + "\n")


def format_time(timestamp):
    return f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%dT%H:%M:%SZ}"


def draw_flow(index, timestamp):
    mean = (30 + index % 70) * (1.3 + math.sin(timestamp * math.tau / 86_400))
    return max(round(generator.gauss(mean, mean**0.5)), 1)


def write_network():
    """A street grid with 100 nodes per detector, and a detector every 500 m of some streets."""
    side = math.ceil(10 * COUNT**0.5)
    lines = ["<osm>"]
    for node in range(side * side):
        row, column = divmod(node, side)
        lines.append(f'<node id="{node + 1}" lat="{52 + row / 2200}" lon="{5 + column / 1400}"/>')
    for line in range(0, side, 2):
        for nodes in (range(line * side, (line + 1) * side), range(line, side * side, side)):
            references = "".join(f'<nd ref="{node + 1}"/>' for node in nodes)
            lines.append(f'<way id="{len(lines)}">{references}<tag k="highway" v="primary"/></way>')
    write_file("city.osm", [*lines, "</osm>"])
    features = []
    for index, key in enumerate(IDS):
        row, column = divmod(index, math.ceil(side / 10))
        point = {"type": "Point", "coordinates": [5 + (10 * column + 0.5) / 1400, 52 + row / 220]}
        features.append({"geometry": point, "properties": {"code": key, "bearing": 90}})
    write_file("stations.geojson", json.dumps({"type": "FeatureCollection", "features": features}))


def write_readings():
    rows = (  # every 50th detector has counted nothing for 3 hours
        f"{start},{key},{draw_flow(index, start) * (index % 50 != 7 or start < NOW - 10_800)},"
        f"{generator.randint(85, 110)}"
        for start in range(NOW - 2 * 86_400, NOW - 600, 300)
        for index, key in enumerate(IDS)
    )
    write_file("history.csv", ["timestamp,detector_id,flow,speed", *rows])
    start = format_time(NOW - 600)
    lanes = {
        key: [
            {"number": lane, "count": draw_flow(index, NOW) // 3 * (index % 50 != 7), "kmh": 95}
            for lane in range(3)
        ]
        for index, key in enumerate(IDS)
    }
    stations = [{"id": key, "start": start, "lanes": each} for key, each in lanes.items()]
    write_file("feed.json", json.dumps({"stations": stations}))
    fields = "json", '["stations", "lanes"]', "_parent.id", "number", "_parent.start"
    write_file("json.toml", MAPPING.format(*fields))
    lane_text = '<lane n="{number}"><count>{count}</count><kmh>{kmh}</kmh></lane>'
    elements = (
        f'<station id="{key}" start="{start}">{"".join(lane_text.format(**x) for x in each)}'
        "</station>"
        for key, each in lanes.items()
    )
    write_file("feed.xml", ["<feed>", *elements, "</feed>"])
    write_file("xml.toml", MAPPING.format("xml", '"//station/lane"', "../@id", "@n", "../@start"))
    rows = (
        f"{start},{key},{x['number']},{x['count']},{x['kmh']}"
        for key, each in lanes.items()
        for x in each
    )
    write_file("lanes.csv", ["timestamp,detector_id,lane,flow,speed", *rows])
    rows = (
        f"route-{index},{key},500"
        for index in range(0, COUNT - 4, 5)
        for key in IDS[index : index + 20]
    )
    write_file("routes.csv", ["route_id,detector_id,length_m", *rows])


def run_command(arguments, label=None):
    start, usage = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    result = subprocess.run(
        [*COMMAND, *arguments.split()], cwd=DIRECTORY, capture_output=True, text=True
    )
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(usage[:2])
    error = (
        f" EXIT {result.returncode} {(result.stderr or result.stdout)[-300:]}"
        if result.returncode
        else ""
    )
    wall_s = time.monotonic() - start
    print(f"CLI {label or arguments}: {wall_s:.2f} ({cpu_s:.2f}){error}", flush=True)
    return result.stdout


def time_calls(label, function, repeat_count=5):
    durations = []
    for _ in range(repeat_count):
        start = time.monotonic()
        try:
            function()
        except Exception as error:
            return print(f"{label}: FAILED {error!r:.300}", flush=True)
        durations.append(time.monotonic() - start)
    print(f"{label}: first {durations[0]:.3f}, median {statistics.median(durations):.3f}")
    sys.stdout.flush()


def send_request(path, token, body=None, content_type="application/json"):
    headers = {"Authorization": f"Bearer {token}", "Content-Type": content_type}
    request = urllib.request.Request(URL + path, body, headers)
    with urllib.request.urlopen(request, timeout=120) as response:
        return response.read()


def wait_until(condition):
    deadline = time.monotonic() + 240
    while time.monotonic() < deadline:
        with suppress(OSError):
            if condition():
                return
        time.sleep(0.1)
    raise TimeoutError


def start_process(stack, *command):
    process = subprocess.Popen(command, cwd=DIRECTORY, stderr=subprocess.DEVNULL)
    stack.enter_context(process)
    stack.callback(process.terminate)


def time_membership(stack):
    detectors = run_command("region list-detectors stations.geojson --id-property code")
    write_file("detectors.csv", detectors)
    links = run_command("region propose-links city.osm detectors.csv --max-distance 600")
    write_file("links.csv", links)
    run_command("region init region.toml --time-zone UTC --interval 300 --history-days 7")
    registrar_url = f"http://127.0.0.1:{PORT + 2}"
    arguments = f"region serve region.toml public --port {PORT + 2} --url {registrar_url}"
    start_process(stack, *COMMAND, *arguments.split())
    wait_until((DIRECTORY / "region.registrar.json").exists)
    output = run_command("region invite region.toml city --links links.csv")
    invitation = max(output.split(), key=len)
    options = f"--peer-port {PORT} --api-port {PORT + 1} --accept-neighbors"
    run_command(f"site enroll site {invitation} --detectors detectors.csv {options}", "site enroll")
    run_command("region publish region.toml static")
    run_command("site refresh site")


def time_dashboard(token):
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.set_default_timeout(120_000)
        start = time.monotonic()
        page.goto(f"{URL}/#token={token}")
        for name in ("detectors", "routes", "suspects"):
            page.locator(f"#{name} tr").first.wait_for()
            print(f"Dashboard until {name}: {time.monotonic() - start:.2f}", flush=True)


def time_site(stack):
    run_command("site import site history.csv --speed-unit km/h")
    read, write, operator = (
        run_command(f"site token site {kind}").strip() for kind in ("read", "write", "operator")
    )
    start_process(stack, *COMMAND, "site", "run", "site")
    start_process(stack, sys.executable, "-m", "http.server", "-b", "127.0.0.1", str(PORT + 3))

    def is_loaded():
        return not re.search(rb"\[null", send_request("/v1/forecast", read))

    time_calls("First start", lambda: wait_until(is_loaded), 1)
    run_command("site routes site routes.csv")
    for kind in ("json", "xml"):
        run_command(f"site import site feed.{kind} --mapping {kind}.toml --dry-run")
        run_command(f"site source site {kind} --mapping {kind}.toml")
    lane_options = "--lane-column lane --lane-count 3 --speed-unit km/h"
    run_command(f"site import site lanes.csv {lane_options} --dry-run")
    run_command(f"site check-feeds site lanes.csv {lane_options}")
    pull = f"site source site agency --url http://127.0.0.1:{PORT + 3}/feed.json --every 30"
    run_command(f"{pull} --mapping json.toml --dry-run", "site source --url --dry-run")
    run_command(f"{pull} --mapping json.toml", "site source --url")

    def has_pulled():
        return json.loads(send_request("/v1/status", read))["latest_reading"] >= NOW - 600

    time_calls("From a saved source to its readings", lambda: wait_until(has_pulled), 1)
    reader, writer = (stack.enter_context(Client([URL], token)) for token in (read, write))
    for kind in ("json", "xml"):
        body, media_type = (DIRECTORY / f"feed.{kind}").read_bytes(), f"application/{kind}"
        arguments = f"/v1/readings?source={kind}", write, body, media_type
        time_calls(f"HTTP post with a {kind} mapping", lambda x=arguments: send_request(*x))
        post = partial(writer.post_readings, body, media_type, source=kind)
        time_calls(f"Client post with a {kind} mapping", post)
    for path in ("/v1/forecast", "/v1/routes", "/v1/routes/route-0", "/v1/detectors"):
        time_calls(f"HTTP {path}", lambda path=path: send_request(path, read))
        time_calls(f"Client {path}", lambda path=path: reader.get_json(path))
    for path in ("/v1/forecast?format=datex2&include=speed", "/metrics/forecasts"):
        time_calls(f"HTTP {path}", lambda path=path: send_request(path, read))
    time_calls("Dashboard with the browser's start", lambda: time_dashboard(operator), 1)
    for arguments in ("routes site", "add-token site ops --monitoring-only", "settings site"):
        run_command(f"site {arguments}")
    run_command("site doctor site")
    write_file("sites.csv", ["site_id,url,read_token", f"city,{URL},{read}"])
    run_command("region health region.toml --sites sites.csv")
    write_file("detectors.csv", (DIRECTORY / "detectors.csv").read_text() + "added,52,5,,90\n")
    run_command("site update site --detectors detectors.csv")
    time_calls(
        "From site update to its forecast",
        lambda: wait_until(lambda: b'"added"' in send_request("/v1/forecast", read)),
        1,
    )


DIRECTORY.mkdir(parents=True)
write_network()
write_readings()
with ExitStack() as processes:
    time_membership(processes)
    time_site(processes)

"""Pulls a URL, a directory and MQTT at three replicas, through all faults. It needs root.

The URL has {{since}} and cuts off its replies, the directory has DATEX II whose site table changes,
and MQTT has one retained message per reading. The feeds revise recent readings, and the operator
corrects older ones. The first readings expire. At the end, each export must equal the record.
Environment: DURATION_S (150), SEED (1). With --control there are no faults.
"""

import collections
import json
import os
import random
import signal
import threading
import time
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlsplit

from paho.mqtt import client as mqtt
from support import base, create_clock, write_upload

from splitcast.client import Client, Reading
from splitcast.errors import SplitcastError

DURATION_S, SEED = int(os.environ.get("DURATION_S", 150)), int(os.environ.get("SEED", 1))
FEEDS, REVISED_COUNT, MAX_ROW_COUNT = ("url", "directory", "mqtt"), 4, 400
FAULTS = "kill", "pause", "partition", "isolation", "clock", "table", "outage", "backup", "restore"
INTERVAL_S, SPAN_S, SPAN_COUNT = 900, 6 * 86400, 3  # all clocks advance by these spans at first
DATEX = (
    '<d2LogicalModel xmlns="http://datex2.eu/schema/2/2_0" modelBaseVersion="2" '
    'xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance">'
    '<payloadPublication xsi:type="{}" lang="en">{}</payloadPublication></d2LogicalModel>'
)


def format_items(flows):
    return json.dumps({"items": [{"id": d, "time": t, "count": v} for (t, d), v in flows.items()]})


def format_table(detector_ids, version):
    """The index of the flow is the version, so another version's table cannot read a record."""
    entry = (
        f'<measurementSpecificCharacteristics index="{version}">'
        "<measurementSpecificCharacteristics><period>900</period><specificLane>lane1</specificLane>"
        "<specificMeasurementValueType>trafficFlow</specificMeasurementValueType>"
        "</measurementSpecificCharacteristics></measurementSpecificCharacteristics>"
    )
    records = "".join(
        f'<measurementSiteRecord id="{key}" version="{version}">{entry}</measurementSiteRecord>'
        for key in detector_ids
    )
    table = f'<measurementSiteTable id="t" version="{version}">{records}</measurementSiteTable>'
    return DATEX.format("MeasurementSiteTablePublication", table)


def format_measurements(flows, version):
    records = "".join(
        f'<siteMeasurements><measurementSiteReference id="{key}" version="{version}"/>'
        f"<measurementTimeDefault>{base.format_time(timestamp)}</measurementTimeDefault>"
        f'<measuredValue index="{version}"><measuredValue><basicData xsi:type="TrafficFlow">'
        f"<vehicleFlow><vehicleFlowRate>{4 * flow}</vehicleFlowRate></vehicleFlow></basicData>"
        "</measuredValue></measuredValue></siteMeasurements>"
        for (timestamp, key), flow in flows.items()
    )
    return DATEX.format("MeasuredDataPublication", records)


def check_all_faults(region):
    base.create_network()
    groups = {name: [f"{name}{index}" for index in range(20)] for name in FEEDS}
    options = "--hosts", ",".join(base.HOSTS), "--site-replicas", "s1", 3, "--history-days", 7
    site = region.create_site(
        [x for group in groups.values() for x in group], INTERVAL_S, options=options
    )
    for path in {x.resolve() for x in region.directory.rglob("site.toml") if "s1" in x.parts}:
        lines = [x for x in path.read_text().splitlines() if not x.startswith("retention_days")]
        path.write_text("\n".join(["retention_days = 10", *lines, ""]))
    servers, drop, clocks = region.servers, region.root / "drop", {}
    published, corrections = {name: {} for name in FEEDS}, {}
    counts, backups, outages = collections.Counter(version=1), [], []
    stop_requested = threading.Event()

    def serve_feed(handler):
        since, until = (int(text) for _, text in parse_qsl(urlsplit(handler.path).query))
        rows = sorted(published["url"].copy().items(), key=lambda row: row[0][::-1])
        rows = [row for row in rows if since <= row[0][0] < until][:MAX_ROW_COUNT]
        base.send_response(handler, format_items(dict(rows)), 503 if outages else 200)

    def publish_flows(name, flows):
        published[name].update(flows)
        if name == "directory":
            write_upload(
                drop,
                f"{min(flows)[0]}-{max(flows)[0]}.xml",
                format_measurements(flows, counts["version"]),
            )
        for cell, flow in flows.items() if name == "mqtt" else ():
            publisher.publish(f"flows/{cell[1]}", format_items({cell: flow}), 1, True)

    def publish_interval(timestamp, generator, is_revised):
        """A revision raises a flow, so a value that equals the record has all revisions."""
        for name in FEEDS:
            flows = {(timestamp, key): generator.randrange(30) for key in groups[name]}
            for _ in range(5 * is_revised):
                age_s = INTERVAL_S * generator.randint(1, REVISED_COUNT)
                cell = timestamp - age_s, generator.choice(groups[name])
                flows[cell] = published[name][cell] + 1
            publish_flows(name, flows)

    def set_clocks(timestamp):
        offset_s = timestamp + 60 - int(time.time())
        for offsets, _ in clocks.values():
            offsets[0] = offset_s
        return offset_s

    def has_last_span():
        flows = site.export_flows()
        return all(
            flows.get(cell) == x for cell, x in merge_record().items() if cell[0] >= span_start
        )

    def run_site_command(server, name, *arguments):
        settings = (f"{key}={value}" for key, value in clocks[server][1].items())
        command = "env", *settings, "splitcast", "site", name, server.directory, *arguments
        return base.run_tool(*server.prefix, *command, check=False)

    def list_differences(expected):
        return sorted(
            (cell[1], cell[0], index, str(expected.get(cell)), str(flows.get(cell)))
            for index, flows in enumerate(server.export_flows() for server in servers)
            for cell in expected.keys() | flows.keys()
            if expected.get(cell) != flows.get(cell) and not expired_end <= cell[0] < kept_start
        )

    def merge_record():
        return {cell: x for flows in published.values() for cell, x in flows.copy().items()}

    url = region.start_http_server(serve_feed, host=base.FEED_HOST)
    url += "/?since={{since:unix}}&until={{now:unix}}"
    region.start_broker(base.FEED_HOST, "max_queued_messages 10000\n")
    write_upload(drop, "sites.xml", format_table(groups["directory"], 1))
    mapping = region.write_file(
        "mapping.toml", base.format_mapping("json", INTERVAL_S, records="items")
    )
    site.save_source("url", "--url", url, "--every", 1, "--overlap", 7200, "--mapping", mapping)
    site.save_source("directory", "--directory", drop)
    broker = f"mqtt://{base.FEED_HOST}:{base.BROKER_PORT}/flows/#"
    site.save_source("mqtt", "--mqtt", broker, "--mapping", mapping)
    for server in servers:
        (directory := region.root / server.host).mkdir()
        clocks[server] = create_clock(SimpleNamespace(root=directory))
        server.prefix = ["ip", "netns", "exec", server.host]
        server.start_process(**clocks[server][1])
    region.wait_for_subscriber()
    publisher = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2)
    publisher.connect(base.FEED_HOST, base.BROKER_PORT)
    publisher.loop_start()
    generator = random.Random(SEED)
    first_time = base.get_past_time(0, INTERVAL_S)
    publish_interval(span_start := first_time - INTERVAL_S, generator, False)
    base.wait_until(has_last_span, 60, "the first readings")
    for span_start in range(first_time, start := first_time + SPAN_COUNT * SPAN_S, SPAN_S):
        set_clocks(span_start + SPAN_S)
        times = range(span_start, span_start + SPAN_S, INTERVAL_S)
        for name in FEEDS:
            publish_flows(name, {(t, groups[name][0]): generator.randrange(30) for t in times})
        base.wait_until(has_last_span, 60, f"the readings from {span_start}")
        if not backups:
            backups.append(region.root / "first.zip")
            run_site_command(site, "backup", backups[0]).check_returncode()
    for offsets, _ in clocks.values():
        offsets[1] += 3700  # until the next pass of the retention
    expired_end, kept_start = start - 14 * 86400, start - 5 * 86400
    base.wait_until(lambda: min(site.export_flows())[0] >= expired_end, 90, "no expiry")
    clock_offset_s = set_clocks(start + 4 * 86400)  # the feeds then send two intervals per second
    ca_file = region.write_file("api.pem", "".join(x.ca_file.read_text() for x in servers))
    reader, writer = (
        Client([x.url for x in servers], site.settings[f"{scope}_tokens"][0], ca_file, timeout_s=3)
        for scope in ("read", "write")
    )

    def run_feeds():
        generator = random.Random(SEED)
        while not stop_requested.wait(0.5):
            index = counts["intervals"]
            publish_interval(start + INTERVAL_S * index, generator, index > REVISED_COUNT)
            counts["intervals"] += 1

    def run_operator():
        generator = random.Random(SEED)
        while not stop_requested.wait(3):
            end = start + INTERVAL_S * (counts["intervals"] - REVISED_COUNT - 2)
            cells = merge_record().items() & generator.choice(servers).export_flows().items()
            cells = sorted(cell for cell, _ in cells if start <= cell[0] < end)[-900:]
            flows = dict.fromkeys(generator.sample(cells, min(len(cells), 40)), 77)
            while flows:
                try:
                    rows = [Reading(*cell, flow=flow) for cell, flow in flows.items()]
                    writer.post_readings(rows, source_interval=INTERVAL_S)
                except SplitcastError:
                    continue
                corrections.update(flows)
                break

    def read_forecasts():
        last_time = time.monotonic()
        while not stop_requested.wait(0.2):
            try:
                reader.get_forecast()
            except SplitcastError:
                counts["failed forecasts"] += 1
                continue
            pause_ms, last_time = round(1000 * (time.monotonic() - last_time)), time.monotonic()
            counts["longest pause in ms"] = max(counts["longest pause in ms"], pause_ms)
            counts["forecasts"] += 1

    def inject_fault(name, duration_s):
        roles = [(server.get_status().get("replication") or {}).get("role") for server in servers]
        trainer = servers[roles.index("trainer")] if "trainer" in roles else site
        others = [host for host in base.HOSTS if host != trainer.host]
        others += [base.FEED_HOST] * (name == "isolation")
        if name == "kill":
            trainer.kill_process()
            time.sleep(duration_s)
            trainer.start_process(**clocks[trainer][1])
        elif name == "pause":
            os.killpg(trainer.process.pid, signal.SIGSTOP)
            time.sleep(duration_s)
            os.killpg(trainer.process.pid, signal.SIGCONT)
        elif name in ("partition", "isolation"):
            pairs = [x for host in others for x in ((trainer.host, host), (host, trainer.host))]
            with base.drop_packets(pairs):
                time.sleep(duration_s)
        elif name == "clock":  # it stays until the next such fault at that replica
            clocks[trainer][0][0] = clock_offset_s + generator.choice((-120, -20, 0, 20, 120))
        elif name == "table":  # the measured data precedes its table
            counts["version"] += 1
            time.sleep(duration_s)
            write_upload(drop, "sites.xml", format_table(groups["directory"], counts["version"]))
            time.sleep(3)
        elif name == "outage":
            outages.append(True)
            time.sleep(3 * duration_s)
            outages.clear()
        elif name == "backup":
            path = region.root / f"{len(backups)}.zip"
            backups.extend([path] * (not run_site_command(trainer, "backup", path).returncode))
        else:
            arguments = generator.choice(backups), "--readings-only"
            result = run_site_command(trainer, "restore", *arguments)
            # A complete restore exits with 1 if the store has other values than the backup.
            return "Error" not in result.stderr and result.returncode in (0, 1)
        return True

    targets = run_feeds, run_operator, read_forecasts
    threads = [threading.Thread(target=target, daemon=True) for target in targets]
    for thread in threads:
        thread.start()
    deadline, pending_faults = time.monotonic() + DURATION_S, []
    while time.monotonic() < deadline:
        time.sleep(generator.uniform(2, 5))
        pending_faults = pending_faults or generator.sample(FAULTS, len(FAULTS))
        if not base.IS_CONTROL:
            name = pending_faults.pop()
            counts[name] += inject_fault(name, generator.uniform(2, 6))
    stop_requested.set()
    for thread in threads:
        thread.join(60)
    expected = {
        cell: x for cell, x in merge_record().items() if cell[0] >= kept_start
    } | corrections
    base.wait_until(lambda: not list_differences(expected), 90, period_s=3)
    differences = list_differences(expected)
    by_feed = collections.Counter(item[0].rstrip("0123456789") for item in differences)
    problems = [server.list_problems("source") for server in servers]
    return differences, (
        f"differences {dict(by_feed)} in {len(expected)} readings with {len(corrections)} "
        f"corrections; {dict(counts)}; start {start}; {differences[:36:3]}; {problems}"
    )


base.enter_namespaces()
base.run_cases(check_all_faults)

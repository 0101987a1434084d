"""Pulls three feeds at three replicas during partitions of up to 100 s. It needs root.

The feeds are `mqtts://` with retained messages, a paged HTTPS feed with {{since}} behind
a CONNECT proxy, and a directory. All have mappings with two lanes and revise their readings.
The Python client corrects stored readings. At the end, each replica's export must equal the record.
Environment: DURATION_S (300), SEED (1). With --control there are no faults.
"""

import collections
import contextlib
import json
import os
import random
import signal
import ssl
import threading
import time
from urllib.parse import parse_qsl, urlsplit

from paho.mqtt import client as mqtt
from support import base, pulls

from splitcast.client import Client, Reading, UnavailableError

DURATION_S, SEED = int(os.environ.get("DURATION_S", 300)), int(os.environ.get("SEED", 1))
FEEDS, REVISED_MINUTE_COUNT, PAGE_SIZE = ("url", "directory", "mqtt"), 5, 101
MAPPING = base.format_mapping("json", records="rows", lane="lane").replace(
    "[flow]", "lane_count = 2\n[flow]"
)


def list_records(flows):
    return [
        {"id": key, "time": timestamp, "lane": lane, "count": (flow + lane) // 2}
        for (timestamp, key), flow in flows.items()
        for lane in (0, 1)
    ]


def inject_fault(servers, generator):
    roles = [(server.get_status().get("replication") or {}).get("role") for server in servers]
    trainer = servers[roles.index("trainer")] if "trainer" in roles else generator.choice(servers)
    peers = [host for host in base.HOSTS if host != trainer.host]
    cut = [(trainer.host, x) for x in peers] + [(x, trainer.host) for x in peers]
    feed = [(trainer.host, base.FEED_HOST), (base.FEED_HOST, trainer.host)]
    faults = {
        "peers": cut,
        "isolated": cut + feed,
        "acknowledgments": feed[:1],
        "long_feed": feed,
        "long_no_majority": [*cut, tuple(peers), tuple(peers[::-1])],
        "kill": [],
        "kill_all": [],
        "pause": [],
    }
    name = generator.choice(list(faults))
    for server in {"kill": [trainer], "kill_all": servers}.get(name, []):
        server.kill_process()
    if name == "pause":
        os.killpg(trainer.process.pid, signal.SIGSTOP)
    with base.drop_packets(faults[name]):
        time.sleep(100 if name.startswith("long") else generator.uniform(2, 12))
    if name == "pause":
        os.killpg(trainer.process.pid, signal.SIGCONT)
    return name


def check_long_partitions(region):
    base.create_network()
    groups = {name: [f"{name}{index}" for index in range(6)] for name in FEEDS}
    options = "--hosts", ",".join(base.HOSTS), "--site-replicas", "s1", 3
    site = region.create_site([x for group in groups.values() for x in group], options=options)
    servers, published = region.servers, {name: {} for name in FEEDS}
    # The URL's first poll looks back by its overlap, which covers all later minutes.
    start = base.get_past_time(2 * DURATION_S * 60)
    overlap_s = 2 * DURATION_S * 60 + 900
    corrections, counts, errors, stop_requested = {}, collections.Counter(), [], threading.Event()
    progress, sent_counts = collections.Counter(), collections.Counter()
    certificate, key = region.create_certificate(base.FEED_HOST)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=certificate)
    context.load_cert_chain(certificate, key)
    snapshots = {}  # by query, so that the pages of one reply are consistent

    def serve_feed(handler):
        query = {name: int(text) for name, text in parse_qsl(urlsplit(handler.path).query)}
        span, offset = (query["from"], query["to"]), query["offset"]
        if not offset:
            flows = published["url"].copy().items()
            snapshots[span] = list_records({x: y for x, y in flows if span[0] <= x[0] <= span[1]})
        base.send_response(
            handler, json.dumps({"rows": snapshots[span][offset:][: 20 * PAGE_SIZE]})
        )

    url = region.start_http_server(serve_feed, host=base.FEED_HOST, context=context)
    proxy_url = region.start_http_server(base.relay_tunnel, base.PROXY_PORT, base.FEED_HOST)
    settings = f"cafile {certificate}\ncertfile {certificate}\nkeyfile {key}\n"
    region.start_broker(base.FEED_HOST, f"{settings}max_queued_messages 0\n")
    (directory := region.root / "incoming").mkdir()
    for server in servers:
        server.prefix = ["ip", "netns", "exec", server.host]
        server.start_process(https_proxy=proxy_url)
    base.wait_until(lambda: all(server.get_status() for server in servers), 90, "no status")
    mapping, tls = ("--mapping", region.write_file("m", MAPPING)), ("--ca-file", certificate)
    url += "/?from={{since:unix}}&to={{now:unix}}&offset={{offset}}"
    site.save_source("url", "--url", url, "--every", 3, "--overlap", overlap_s, *tls, *mapping)
    site.save_source("directory", "--directory", directory, *mapping)
    broker_url = f"mqtts://{base.FEED_HOST}:{base.BROKER_PORT}/flows/#"
    site.save_source("mqtt", "--mqtt", broker_url, *tls, *mapping)
    region.wait_for_subscriber()
    publisher = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2)
    publisher.tls_set(str(certificate))
    publisher.connect(base.FEED_HOST, base.BROKER_PORT)
    publisher.loop_start()
    ca_file = region.write_file("api.pem", "".join(x.ca_file.read_text() for x in servers))
    writer = Client([x.url for x in servers], site.settings["write_tokens"][0], ca_file)

    def run_feed(name, generator):
        minute = progress[name]
        flows = {(start + minute * 60, key): generator.randrange(1, 30) for key in groups[name]}
        for _ in range(3 * (minute > REVISED_MINUTE_COUNT)):
            timestamp = start + (minute - generator.randint(1, REVISED_MINUTE_COUNT)) * 60
            flows[timestamp, generator.choice(groups[name])] = generator.randrange(1, 30)
        published[name].update(flows)
        sent_counts.update(flows.items())
        if name == "directory":
            pulls.write_upload(directory, f"{minute:05}", json.dumps({"rows": list_records(flows)}))
        for cell, flow in flows.items() if name == "mqtt" else ():
            topic = f"flows/{cell[1]}/{'live' if cell[0] == start + minute * 60 else 'revised'}"
            text = json.dumps({"rows": list_records({cell: flow})})
            publisher.publish(topic, text, 1, True).wait_for_publish(20)
        progress[name] += 1
        time.sleep(1)

    def run_operator(_, generator):
        time.sleep(8)
        stored, flows = generator.choice(servers).export_flows(), {}
        for name in FEEDS:  # these cells have their only value, and the feed revises none of them
            end = start + (progress[name] - REVISED_MINUTE_COUNT - 2) * 60
            cells = sorted(x for x in stored if x[1] in groups[name] and x[0] < end)
            cells = [x for x in cells if stored[x] == published[name][x]]
            cells = [x for x in cells if sent_counts[x, stored[x]] == 1][-30:]
            flows |= dict.fromkeys(generator.sample(cells, min(len(cells), 10)), 77)
        while flows:
            with contextlib.suppress(UnavailableError):
                rows = [Reading(*cell, flow=flow) for cell, flow in flows.items()]
                assert writer.post_readings(rows, source_interval=60).accepted == len(rows)
                corrections.update(flows)
                return

    def repeat_action(action, argument):
        generator = random.Random(f"{SEED}{argument}")
        while not stop_requested.is_set():
            try:
                action(argument, generator)
            except Exception as error:
                errors.append(f"{action.__name__}: {error!r}")
                time.sleep(1)

    actions = [*((run_feed, name) for name in FEEDS), (run_operator, None)]
    threads = [threading.Thread(target=repeat_action, args=x, daemon=True) for x in actions]
    for thread in threads:
        thread.start()
    generator, deadline = random.Random(SEED), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        time.sleep(generator.uniform(5, 12))
        if not base.IS_CONTROL:
            counts[inject_fault(servers, generator)] += 1
            for server in servers:
                if not server.process:
                    server.start_process(https_proxy=proxy_url)
    stop_requested.set()
    for thread in threads:
        thread.join(60)
    expected = {x: y for flows in published.values() for x, y in flows.items()} | corrections

    def list_differences():
        return sorted(
            (cell[1], (cell[0] - start) // 60, index, str(expected.get(cell)), str(flows.get(cell)))
            for index, flows in enumerate(server.export_flows() for server in servers)
            for cell in expected.keys() | flows.keys()
            if expected.get(cell) != flows.get(cell)
        )

    base.wait_until(lambda: not list_differences(), 150, period_s=5)
    differences = list_differences()
    return differences or errors, (
        f"{len(differences)} differences in {len(expected)} readings with {len(corrections)} "
        f"corrections; {dict(counts)}; {differences[:12]}; {errors[:5]}; {site.list_problems('so')}"
    )


base.enter_namespaces()
base.run_cases(check_long_partitions)

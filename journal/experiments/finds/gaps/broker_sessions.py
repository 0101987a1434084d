"""An MQTT source with an earlier session, or an old broker. Arguments select cases.

Only check_paused_broker has shown a bug. check_upgraded_session needs FORMER_BIN.
"""

import os
import select
import signal
import socket
import threading
import time
from pathlib import Path

from support import base, pulls, run_selected_cases

DETECTOR_IDS = [f"d{index}" for index in range(50)]


def create_site(region, port=base.BROKER_PORT):
    site = region.create_site(DETECTOR_IDS)
    mapping = base.format_mapping("csv", detector="detector_id", time="timestamp", value="flow")
    path = region.write_file("map.toml", mapping)
    site.save_source("feed", "--mqtt", f"mqtt://127.0.0.1:{port}/t", "--mapping", path)
    return site


def publish_minutes(publisher, start, minute_count):
    cells = [(start + 60 * index, d) for index in range(minute_count) for d in DETECTOR_IDS]
    messages = [publisher.publish("t", base.format_csv({x: 5}), qos=1) for x in cells]
    messages[-1].wait_for_publish(30)
    return dict.fromkeys(cells, 5)


def find_worker(site):
    """Return the id of the parent of the source's process."""
    for path in Path("/proc").glob("[0-9]*"):
        try:
            if f"source feed {site.directory}" in (path / "cmdline").read_text():
                return int((path / "stat").read_text().rpartition(")")[2].split()[1])
        except OSError:
            continue
    raise base.SetupError("the source has no process")


def check_stalled_write(region, site):
    """The worker is paused while 4,000 messages are published."""
    publisher, worker = pulls.connect_publisher(region), find_worker(site)
    os.kill(worker, signal.SIGSTOP)
    start_time = time.monotonic()
    flows = publish_minutes(publisher, base.get_past_time(3 * 3600), 80)
    pause_s = time.monotonic() - start_time
    os.kill(worker, signal.SIGCONT)
    time.sleep(3)
    flows |= publish_minutes(publisher, base.get_past_time(60, 60), 1)
    base.wait_until(lambda: not pulls.count_missing(site, flows), 15, period_s=2)
    log = (region.root / f"{base.BROKER_PORT}.log").read_text()
    versions = [x.rpartition("(")[2][:2] for x in log.splitlines() if " as splitcast" in x]
    count = pulls.count_missing(site, flows)
    return count, (
        f"{count} of {len(flows)} readings are missing after a pause of {pause_s:.1f} s; "
        f"protocols (p5 is MQTT 5): {versions}; {site.list_problems('source')}"
    )


def check_upgraded_session(region):
    """Release 0.7.0 has created the session. In the control, this release has."""
    region.start_broker()
    with pulls.contextlib.nullcontext() if base.IS_CONTROL else pulls.use_former_release():
        site = create_site(region)
        site.start_and_wait()
    region.wait_for_subscriber()
    site.kill_process()
    site.start_and_wait()
    region.wait_for_subscriber(2)
    return check_stalled_write(region, site)


def check_restarted_broker(region):
    """A broker with persistence is restarted first. In the control it is not."""
    settings = f"persistence true\npersistence_location {region.root}/\n"
    broker, site = region.start_broker(settings=settings), create_site(region)
    site.start_and_wait()
    region.wait_for_subscriber()
    if not base.IS_CONTROL:
        broker.terminate()
        broker.wait()
        region.start_broker(settings=settings)
        region.wait_for_subscriber(2)
    return check_stalled_write(region, site)


def check_paused_broker(region):
    """QT6: the broker is paused for 15 s while the source connects. In the control, for 5 s."""
    broker, site = region.start_broker(), create_site(region)
    broker.send_signal(signal.SIGSTOP)
    site.start_and_wait()
    time.sleep(5 if base.IS_CONTROL else 15)
    broker.send_signal(signal.SIGCONT)
    region.wait_for_subscriber()
    time.sleep(5)
    return check_stalled_write(region, site)


def start_old_broker(region, refuse_connection):
    """Start a proxy that passes only MQTT 3.1.1."""
    listener = socket.create_server(("127.0.0.1", base.PROXY_PORT))

    def relay_connection(connection):
        with connection, pulls.contextlib.suppress(OSError):
            if b"MQTT\x05" in connection.recv(64, socket.MSG_PEEK):
                refuse_connection(connection)
                return
            with socket.create_connection(("127.0.0.1", base.BROKER_PORT)) as upstream:
                peers = {upstream: connection, connection: upstream}
                while content := (ready := select.select(list(peers), [], [])[0][0]).recv(1 << 16):
                    peers[ready].sendall(content)

    def accept_connections():
        while True:
            arguments = listener.accept()[:1]
            threading.Thread(target=relay_connection, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def check_old_broker(region):
    """The broker refuses MQTT 5 in another way at each start of the site."""
    replies = [b"\x20\x02\x00\x01", b"", None, b"\x20\x02\x00\x02", b"\x20\x02\x00\x05"]
    region.start_broker()

    def refuse_connection(connection):
        connection.recv(4096)
        time.sleep(20 if reply is None else 0)
        connection.sendall(reply or b"")
        time.sleep(0.2)

    start_old_broker(region, refuse_connection)
    site, publisher = create_site(region, base.PROXY_PORT), pulls.connect_publisher(region)
    results = {}
    for index, reply in enumerate(replies):
        site.start_and_wait()
        region.wait_for_subscriber()  # the broker keeps no message before the first session
        flows = publish_minutes(publisher, base.get_past_time(3600) + 60 * index, 1)
        base.wait_until(lambda flows=flows: not pulls.count_missing(site, flows), 40, period_s=1)
        results[reply] = pulls.count_missing(site, flows), site.list_problems("source")
        site.kill_process()
    return any(count for count, _ in results.values()), str(results)


run_selected_cases(
    check_upgraded_session, check_restarted_broker, check_paused_broker, check_old_broker
)

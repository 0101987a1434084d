"""Sample where a machine's time goes, and measure the network and the clocks without splitcast."""

import random
import socket
import socketserver
import struct
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.several_machines.events import HostSample, RoundTrips
from verification.clock import OFFSET_US, get_time
from verification.record import append_events

SAMPLE_PERIOD_S = 2.0
REQUEST_SIZE, REPLY = 128, struct.Struct("<d1016x")  # about a forecast request and its response
EXCHANGE_RATE, EXCHANGE_TIMEOUT_S, CLOCK_SAMPLE_COUNT = 40, 2.0, 30
ROLES = {  # by a part of the command line
    "splitcast worker": "worker",
    "splitcast server": "server",
    "splitcast site run": "server",
    "splitcast cluster up": "supervisor",
    "load_generator/": "generator",
    "python": "tools",
}


def get_role(process: psutil.Process) -> str:
    command_line = " ".join(process.cmdline())
    return next((role for text, role in ROLES.items() if text in command_line), "other")


def read_machine_counters() -> dict[str, float]:
    counters = {f"cpu.{name}": value for name, value in psutil.cpu_times()._asdict().items()}
    interfaces = psutil.net_io_counters(pernic=True).values()
    counters["sent_bytes"] = max(interface.bytes_sent for interface in interfaces)
    for path in Path("/proc/pressure").glob("*"):  # the time in which some task waited for it
        with suppress(OSError):
            counters[f"stall.{path.name}"] = int(path.read_text().split()[4].split("=")[1]) / 1e6
    return counters


def read_process_counters(process: psutil.Process) -> dict[str, float]:
    times = process.cpu_times()
    run_ns, queue_ns, _ = map(int, Path(f"/proc/{process.pid}/schedstat").read_text().split())
    return {
        "user": times.user,
        "system": times.system,
        "main_thread_run": run_ns / 1e9,
        "main_thread_queue": queue_ns / 1e9,
        "written_bytes": process.io_counters().write_bytes,
    }


def sample_host(host: str, record_directory: Path, stopped: threading.Event) -> None:
    """The counters of a role include its processes that have ended."""
    totals, previous = Counter(), {}
    while True:
        for process in psutil.process_iter():
            with suppress(psutil.Error, OSError):
                role, counters = get_role(process), read_process_counters(process)
                for name, value in counters.items():
                    totals[f"{role}.{name}"] += value - previous.get((process, name), 0)
                    previous[process, name] = value
        memory, counters = psutil.virtual_memory(), {**totals, **read_machine_counters()}
        used_bytes = memory.total - memory.available
        sample = HostSample(host, get_time(), psutil.cpu_count(), used_bytes, counters)
        append_events(record_directory, [sample], host)
        if stopped.wait(SAMPLE_PERIOD_S):
            return


class TimeHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with suppress(OSError):
            while self.rfile.read(REQUEST_SIZE):
                self.wfile.write(REPLY.pack(get_time()))


class TimeServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024


def exchange_time(connection: socket.socket) -> tuple[float, float, float]:
    """Return the time of the request, the round trip and the other machine's time."""
    start = get_time()
    connection.sendall(bytes(REQUEST_SIZE))
    reply = b""
    while len(reply) < REPLY.size:
        if not (part := connection.recv(REPLY.size)):
            raise ConnectionResetError(f"the reply ended after {len(reply)} bytes")
        reply += part
    return start, get_time() - start, REPLY.unpack(reply)[0]


def measure_clock_offset_us(host: str, port: int) -> int:
    """Return the OFFSET_US with which this machine's record clock agrees with that of host."""
    with socket.create_connection((host, port), 10 * EXCHANGE_TIMEOUT_S) as connection:
        samples = [exchange_time(connection) for _ in range(CLOCK_SAMPLE_COUNT)]
    start, duration_s, remote_time = min(samples, key=lambda sample: sample[1])
    return OFFSET_US + round((remote_time - start - duration_s / 2) * 1e6)


def measure_round_trips(
    weights: dict[str, float], port: int, record_directory: Path, stopped: threading.Event
) -> None:
    """Visit each host in proportion to its weight. A failed exchange is not recorded."""
    connections, results = {}, {host: RoundTrips(host, [], []) for host in weights}
    while not stopped.is_set():
        time.sleep(random.expovariate(EXCHANGE_RATE))
        [host] = random.choices(list(weights), list(weights.values()))
        try:
            if host not in connections:
                connections[host] = socket.create_connection((host, port), EXCHANGE_TIMEOUT_S)
            start, duration_s, _ = exchange_time(connections[host])
            results[host].times.append(start)
            results[host].durations_s.append(duration_s)
        except OSError:
            if connection := connections.pop(host, None):
                connection.close()
    for connection in connections.values():
        connection.close()
    append_events(record_directory, results.values())

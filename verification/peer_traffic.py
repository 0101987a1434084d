"""P7 on one of many machines: the peer packets that its sites send, as the kernel reports them.

Needs root and IPv4. A packet belongs to the site whose peer port it leaves, or to the local
neighbors of the site whose peer port it goes to. If there are several, each is charged, so the
counts are upper bounds. Sizes are those of Ethernet frames at an MTU of 1500. Check the
captures of all hosts of a replicated site together.
"""

import ctypes
import json
import math
import socket
import struct
import sys
from pathlib import Path

import click
import numpy as np

from verification.clock import OFFSET_US, measure_offset_us
from verification.region import Region, list_replicas, load_region

PACKET_DTYPE = np.dtype([("time", "<f8"), ("site_index", "<u4"), ("size", "<u4")])
WINDOW_LIMITS = {1: 100_000, 10: 500_000}  # seconds: bytes
MTU, ETHERNET_HEADER_SIZE = 1500, 14
ETH_P_ALL, SO_ATTACH_FILTER, SO_TIMESTAMP = 3, 26, 29
LOAD_BYTE, LOAD_HEADER_LENGTH, LOAD_INDEXED_HALFWORD = 0x30, 0xB1, 0x48
JUMP_IF_EQUAL, RETURN = 0x15, 0x06
CAPTURED_BYTES = 80


def open_capture(ports: set[int]) -> socket.socket:
    """Return a packet socket that receives the headers of TCP packets from or to ports."""
    program = [(LOAD_BYTE, 0, 0, 9), (JUMP_IF_EQUAL, 1, 0, socket.IPPROTO_TCP), (RETURN, 0, 0, 0)]
    program.append((LOAD_HEADER_LENGTH, 0, 0, 0))
    for port_offset in (0, 2):
        program.append((LOAD_INDEXED_HALFWORD, 0, 0, port_offset))
        for port in ports:
            program += [(JUMP_IF_EQUAL, 0, 1, port), (RETURN, 0, 0, CAPTURED_BYTES)]
    program.append((RETURN, 0, 0, 0))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *line) for line in program))
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
    option = struct.pack("HP", len(program), ctypes.addressof(code))
    capture.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, option)
    capture.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
    capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    return capture


def capture_packets(region: Region, host: str, path: Path) -> None:
    indexes = {site.site_id: index for index, site in enumerate(region.sites)}
    replicas = list_replicas(region.sites)
    endpoints = {
        each.name: (socket.inet_aton(socket.gethostbyname(each.host)), each.peer_port)
        for each in replicas
    }
    by_source, by_destination = {}, {}
    for site in (each for each in replicas if each.host == host):
        site_index = indexes[site.site_id]
        by_source[endpoints[site.name]] = [site_index]
        for neighbor in list_replicas(region.sites[indexes[key]] for key in site.neighbors):
            by_destination.setdefault(endpoints[neighbor.name], []).append(site_index)
    ports = {port for _, port in by_source | by_destination}
    with open_capture(ports) as capture, path.open("ab", buffering=0) as file:
        while True:
            packet, ancillary, _, address = capture.recvmsg(CAPTURED_BYTES, 64)
            if address[2] != socket.PACKET_OUTGOING or packet[9] != socket.IPPROTO_TCP:
                continue
            ip_header_size = (packet[0] & 15) * 4
            source_port, destination_port = struct.unpack_from("!HH", packet, ip_header_size)
            header_size = ip_header_size + (packet[ip_header_size + 12] >> 4) * 4
            payload_size = int.from_bytes(packet[2:4]) - header_size
            frame_count = max(1, math.ceil(payload_size / (MTU - header_size)))
            size = payload_size + frame_count * (header_size + ETHERNET_HEADER_SIZE)
            seconds, microseconds = struct.unpack("ll", ancillary[0][2])
            # On the record's clock, since a step of the wall clock would fold two windows into one.
            sent_at = seconds + microseconds / 1e6 + (OFFSET_US - measure_offset_us()) / 1e6
            dialers = by_destination.get((packet[16:20], destination_port), [])
            for site_index in by_source.get((packet[12:16], source_port), dialers):
                file.write(struct.pack("<dII", sent_at, site_index, size))


def get_largest_window(times: np.ndarray, sizes: np.ndarray, window_s: float) -> tuple[int, float]:
    """Return the most bytes in any window of window_s seconds, and that window's start."""
    totals = np.concatenate([[0], sizes.cumsum(dtype=np.int64)])
    sums = totals[np.searchsorted(times, times + window_s, side="right")] - totals[:-1]
    return int(sums.max()), float(times[sums.argmax()])


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("capture", help="Append HOST's peer packets to PATH until terminated.")
@click.argument("region_directory", type=Path)
@click.argument("cluster_file", type=Path)
@click.argument("host")
@click.argument("path", type=Path)
def run_capture(region_directory, cluster_file, host, path) -> None:
    capture_packets(load_region(region_directory, [cluster_file]), host, path)


@main.command("check", help="Print each site's largest windows. Exit with 1 if one breaks P7.")
@click.argument("paths", type=Path, nargs=-1, required=True)
def check_capture(paths) -> None:
    packets = np.concatenate([np.fromfile(path, PACKET_DTYPE) for path in paths])
    packets.sort(order="time")
    is_violated = False
    for site_index in np.unique(packets["site_index"]).tolist():
        rows = packets[packets["site_index"] == site_index]
        result = {"site_index": site_index, "packet_count": len(rows)}
        for window_s, limit in WINDOW_LIMITS.items():
            byte_count, start = get_largest_window(rows["time"], rows["size"], window_s)
            result[f"window_{window_s}_s"] = {"bytes": byte_count, "start": round(start, 3)}
            is_violated |= byte_count > limit
        print(json.dumps(result))
    sys.exit(is_violated or not len(packets))


if __name__ == "__main__":
    main()

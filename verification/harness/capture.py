"""Captures every packet that leaves a site, except API responses, before any fault drops it.

On SIGTERM it adds two files to the record: packets.npz, with [time, wire bytes] rows per site, and
capture.json, with the inspector's findings.
"""

import ctypes
import signal
import socket
import struct
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np

from verification.harness.inspector import SYN, TCP_PROTOCOL, PacketInspector
from verification.harness.network import CLIENT_ADDRESS
from verification.harness.results import add_result
from verification.harness.tls_stream import KeyLog
from verification.record import read_region

PACKETS_FILE = "packets.npz"
FINDINGS_FILE = "capture.json"
ETH_P_IP, ARPHRD_ETHER = 0x0800, 1
SO_ATTACH_FILTER, SO_RCVBUFFORCE, SO_TIMESTAMPNS = 26, 33, 35
SOL_PACKET, PACKET_STATISTICS = 263, 6
LOAD_WORD, LOAD_BYTE, JUMP_IF_EQUAL, RETURN = 0x20, 0x30, 0x15, 0x06
HARDWARE_TYPE_OFFSET = 0xFFFFF01C
# Classic BPF: opcode, instructions skipped if true, instructions skipped if false, operand.
PACKET_FILTER = (
    (LOAD_WORD, 0, 0, HARDWARE_TYPE_OFFSET),
    (JUMP_IF_EQUAL, 0, 7, ARPHRD_ETHER),  # a packet from the delay line was already captured
    (LOAD_WORD, 0, 0, 16),
    (JUMP_IF_EQUAL, 0, 4, int(CLIENT_ADDRESS)),
    (LOAD_BYTE, 0, 0, 9),
    (JUMP_IF_EQUAL, 0, 2, TCP_PROTOCOL),
    (LOAD_BYTE, 0, 0, 33),
    (JUMP_IF_EQUAL, 0, 1, SYN),  # a connection that a site opens to the client is no API response
    (RETURN, 0, 0, 65535),
    (RETURN, 0, 0, 0),
)


def open_capture_socket() -> socket.socket:
    """Call this before any site starts, since it discards the packets that are already queued."""
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
    instructions = b"".join(struct.pack("HBBI", *instruction) for instruction in PACKET_FILTER)
    buffer = ctypes.create_string_buffer(instructions)
    program = struct.pack("HP", len(PACKET_FILTER), ctypes.addressof(buffer))
    capture.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 29)
    capture.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    capture.setblocking(False)
    with suppress(BlockingIOError):  # what arrived before SO_ATTACH_FILTER was not filtered
        while True:
            capture.recv(1)
    return capture


def capture_packets(record_directory: Path, key_log_path: Path, has_services: bool) -> None:
    inspector = PacketInspector(read_region(record_directory), KeyLog(key_log_path), has_services)
    stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopped.set())
    with open_capture_socket() as capture:
        print("ready", flush=True)
        while True:
            try:
                packet, [(_, _, timestamp)], _, _ = capture.recvmsg(2048, 64)
            except BlockingIOError:
                if stopped.is_set():
                    break
                time.sleep(0.02)  # a blocking read would cost the sending site a wake-up
            else:
                seconds, nanoseconds = struct.unpack("qq", timestamp)
                inspector.inspect_packet(seconds + nanoseconds / 1e9, packet)
        _, drop_count = struct.unpack("II", capture.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
    add_result(inspector.completeness, "capture", drop_count > 0 and f"{drop_count} packets lost")
    arrays = {key: np.array(values).reshape(-1, 2) for key, values in inspector.packets.items()}
    np.savez(record_directory / PACKETS_FILE, **arrays)
    (record_directory / FINDINGS_FILE).write_bytes(msgspec.json.encode(inspector.findings))


if __name__ == "__main__":
    capture_packets(Path(sys.argv[1]), Path(sys.argv[2]), "--services" in sys.argv[3:])

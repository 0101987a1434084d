"""A namespace per site, linked to this one. An outbound-only site is behind its own NAT router."""

import multiprocessing
import socket
import struct
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from ipaddress import IPv4Address
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np

from verification.harness.commands import run_command
from verification.harness.network import LINK_OPTIONS, NAMESPACE_DIRECTORY, run_ip_commands

REGISTRAR_ADDRESS = "198.18.0.1"
RELAY_ADDRESSES = ("198.18.0.2", "198.18.0.3")
FIRST_SITE_ADDRESS = IPv4Address("198.18.1.1")
PRIVATE_ADDRESS, GATEWAY_ADDRESS = "10.0.0.2", "10.0.0.1"
REGISTRAR_PORT, RELAY_PORT, PEER_PORT, API_PORT = 80, 443, 7100, 7101
ETH_P_IP, SO_RCVBUFFORCE, SO_TIMESTAMPNS = 0x0800, 33, 35
# The API's port is forwarded only so that the check can read the site's forecasts.
NAT_RULES = f"""
table ip router {{
  chain source {{ type nat hook postrouting priority 100; oifname eth0 masquerade random; }}
  chain destination {{
    type nat hook prerouting priority -100
    iifname eth0 tcp dport {API_PORT} dnat to {PRIVATE_ADDRESS}
  }}
  chain inbound {{ type filter hook input priority 0; policy drop; }}
  chain transit {{
    type filter hook forward priority 0; policy drop
    ct state established accept
    iifname eth0 tcp dport {API_PORT} accept
    iifname lan tcp dport %s accept
  }}
}}
"""


@dataclass(frozen=True)
class Host:
    site_id: str
    address: str  # public; that of the NAT router if the site is outbound-only
    is_outbound_only: bool
    has_only_web_ports: bool  # its firewall lets it reach no neighbor directly

    @property
    def command_prefix(self) -> list[str]:
        return ["nsenter", f"--net={NAMESPACE_DIRECTORY / self.site_id}"]


def create_hosts(site_count: int) -> list[Host]:
    """Every third site is outbound-only, and every third of those can reach only web ports."""
    NAMESPACE_DIRECTORY.mkdir(exist_ok=True)
    run_command("mount", "--no-mtab", "-t", "tmpfs", "alliance", NAMESPACE_DIRECTORY)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    addresses = (REGISTRAR_ADDRESS, *RELAY_ADDRESSES)
    run_ip_commands(["link set lo up", *(f"address add {item}/32 dev lo" for item in addresses)])
    hosts = [
        Host(f"s{index:03}", str(FIRST_SITE_ADDRESS + index), index % 3 == 0, index % 9 == 0)
        for index in range(site_count)
    ]
    for host in hosts:
        _connect_host(host)
    return hosts


def add_address(host: Host, address: str) -> None:
    run_ip_commands([f"route add {address}/32 dev {host.site_id} src {REGISTRAR_ADDRESS}"])
    run_ip_commands([f"address add {address}/32 dev eth0"], "-netns", host.site_id)


@contextmanager
def drop_packets(address: str) -> Iterator[None]:
    """Make a service of this namespace silent, as after the loss of its machine."""
    rules = f"""table ip loss {{
      chain inbound {{ type filter hook input priority 0; ip daddr {address} drop; }}
      chain outbound {{ type filter hook output priority 0; ip saddr {address} drop; }}
    }}"""
    run_command("nft", "-f", "-", script=rules)
    yield
    run_command("nft", "delete table ip loss")


@contextmanager
def capture_peer_packets() -> Iterator[dict[str, np.ndarray]]:
    """Yield a dictionary that finally has, by site_id, the (time, size) of each packet it sent."""
    context = multiprocessing.get_context("spawn")
    own_end, child_end = context.Pipe()
    context.Process(target=_record_packets, args=(child_end,), daemon=True).start()
    own_end.recv()
    packets: dict[str, np.ndarray] = {}
    yield packets
    own_end.send("stop")
    packets |= own_end.recv()


def _record_packets(pipe: Connection) -> None:
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    capture.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    pipe.send("ready")
    rows = defaultdict(list)
    while not pipe.poll():
        for _ in range(100):
            header, [(_, _, stamp)], _, (device, *_) = capture.recvmsg(24, 64)
            size, ports = int.from_bytes(header[2:4]), struct.unpack("!HH", header[20:24])
            if device != "lo" and {API_PORT, REGISTRAR_PORT}.isdisjoint(ports):
                seconds, nanoseconds = struct.unpack("qq", stamp)
                rows[device].append((seconds + nanoseconds / 1e9, size + 14))  # with Ethernet
    pipe.send({site_id: np.array(items) for site_id, items in rows.items()})


def _connect_host(host: Host) -> None:
    name = host.site_id
    edge_name = f"{name}-nat" if host.is_outbound_only else name
    run_ip_commands(
        [
            *(f"netns add {each}" for each in {name, edge_name}),
            f"link add {name} type veth peer name eth0 {LINK_OPTIONS} netns {edge_name}",
            f"link set {name} up",
            f"route add {host.address}/32 dev {name} src {REGISTRAR_ADDRESS}",
        ]
    )
    _configure_uplink(edge_name, f"{host.address}/32", REGISTRAR_ADDRESS)
    if host.is_outbound_only:
        commands = [
            f"link add lan type veth peer name eth0 {LINK_OPTIONS} netns {name}",
            "link set lan up",
            f"address add {GATEWAY_ADDRESS}/24 dev lan",
        ]
        run_ip_commands(commands, "-netns", edge_name)
        _configure_uplink(name, f"{PRIVATE_ADDRESS}/24", GATEWAY_ADDRESS)
        prefix = "nsenter", f"--net={NAMESPACE_DIRECTORY / edge_name}"
        run_command(*prefix, "tee", "/proc/sys/net/ipv4/ip_forward", script="1")
        ports = f"{{ {REGISTRAR_PORT}, {RELAY_PORT} }}" if host.has_only_web_ports else "1-65535"
        run_command(*prefix, "nft", "-f", "-", script=NAT_RULES % ports)


def _configure_uplink(namespace: str, address: str, gateway: str) -> None:
    commands = [
        "link set lo up",
        "link set eth0 up",
        f"address add {address} dev eth0",
        f"route add default via {gateway} dev eth0 onlink",
    ]
    run_ip_commands(commands, "-netns", namespace)

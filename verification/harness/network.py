"""One network namespace per process, each linked to the harness's namespace, the router."""

from collections.abc import Iterator
from contextlib import contextmanager
from ipaddress import IPv4Address
from pathlib import Path

from verification.harness.commands import run_command, run_service
from verification.region import Site, list_replicas

CLIENT_ADDRESS = IPv4Address("198.18.0.1")  # in the range that RFC 2544 reserves for benchmarks
RELAY_ADDRESSES = ("198.18.0.2", "198.18.0.3")
WEB_ADDRESSES = REGISTRAR_ADDRESS, FEED_ADDRESS = ("198.18.0.4", "198.18.0.5")
FIRST_SITE_ADDRESS = IPv4Address("198.18.1.1")
NAMESPACE_DIRECTORY = Path("/run/netns")
DELAY_DEVICE = "delay0"
# Without segmentation offload, a captured packet is one Ethernet frame with its own headers.
LINK_OPTIONS = "mtu 1500 gso_max_segs 1"


def list_site_addresses(site_count: int) -> list[str]:
    return [str(FIRST_SITE_ADDRESS + index) for index in range(site_count)]


def format_addresses(sites: list[Site]) -> str:
    return "{" + ", ".join(replica.host for replica in list_replicas(sites)) + "}"


def run_ip_commands(commands: list[str], *options: str) -> None:
    run_command("ip", *options, "-batch", "-", script="\n".join(commands))


class Network:
    """Faults affect only forwarded packets, so clients always reach every site."""

    def __init__(self, sites: list[Site]) -> None:
        self._addresses = {replica.name: replica.host for replica in list_replicas(sites)}
        NAMESPACE_DIRECTORY.mkdir(exist_ok=True)
        run_command("mount", "--no-mtab", "-t", "tmpfs", "harness", NAMESPACE_DIRECTORY)
        settings = {"ip_forward": 1, "conf/all/rp_filter": 0, "conf/default/rp_filter": 0}
        for name, value in settings.items():
            Path("/proc/sys/net/ipv4", name).write_text(str(value))
        run_ip_commands(
            [
                "link set lo up",
                f"address add {CLIENT_ADDRESS}/32 dev lo",
                *(f"address add {x}/32 dev lo" for x in (*RELAY_ADDRESSES, *WEB_ADDRESSES)),
                f"tuntap add {DELAY_DEVICE} mode tun",
                f"link set {DELAY_DEVICE} txqueuelen 10000 up",
                f"route add default dev {DELAY_DEVICE} table 100",
                "rule add priority 1 iif lo lookup main",
                f"rule add priority 2 iif {DELAY_DEVICE} lookup main",
            ]
        )
        for site_id, address in self._addresses.items():
            self._add_site(site_id, address)

    def get_command_prefix(self, site_id: str) -> list[str]:
        return ["nsenter", f"--net={NAMESPACE_DIRECTORY / site_id}"]

    @contextmanager
    def partition_sites(self, sites: list[Site], one_way: bool = False) -> Iterator[None]:
        """Silently drop what sites send to other sites and relays.

        Unless one_way, also drop what other sites and relays send to them.
        """
        side, relays = format_addresses(sites), "{" + ", ".join(RELAY_ADDRESSES) + "}"
        commands = [
            "add table ip partition",
            "add chain ip partition peers { type filter hook forward priority 0; }",
            f"add rule ip partition peers ip saddr {side} ip daddr != {side} drop",
            "add chain ip partition relays { type filter hook input priority 0; }",
            f"add rule ip partition relays ip saddr {side} ip daddr {relays} drop",
        ]
        if not one_way:
            commands += [
                f"add rule ip partition peers ip daddr {side} ip saddr != {side} drop",
                "add chain ip partition replies { type filter hook output priority 0; }",
                f"add rule ip partition replies ip saddr {relays} ip daddr {side} drop",
            ]
        run_command("nft", "-f", "-", script="\n".join(commands))
        try:
            yield
        finally:
            run_command("nft", "delete table ip partition")

    @contextmanager
    def delay_packets(self, round_trip_s: float, loss_fraction: float) -> Iterator[int]:
        """Delay all peer packets, and drop loss_fraction of them in each direction.

        Yield the pid of the process that forwards them.
        """
        arguments = (round_trip_s / 2, loss_fraction)
        with run_service("verification.harness.delay_line", *arguments) as process:
            run_ip_commands(["rule add priority 3 lookup 100"])
            try:
                yield process.pid
            finally:
                run_ip_commands(["rule delete priority 3"])

    def _add_site(self, site_id: str, address: str) -> None:
        run_ip_commands(
            [
                f"netns add {site_id}",
                f"link add {site_id} type veth peer name eth0 {LINK_OPTIONS} netns {site_id}",
                f"link set {site_id} addrgenmode none",
                f"link set {site_id} up",
                f"route add {address}/32 dev {site_id} src {CLIENT_ADDRESS}",
            ]
        )
        commands = [
            "link set lo up",  # a replica commits its refreshed manifest through its own address
            "link set eth0 addrgenmode none",
            "link set eth0 up",
            f"address add {address}/32 dev eth0",
            f"route add default via {CLIENT_ADDRESS} dev eth0 onlink",
        ]
        run_ip_commands(commands, "-netns", site_id)

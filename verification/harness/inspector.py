"""Checks each IPv4 packet that a site sends against P6, and keeps its time and size for P7."""

import struct
from array import array
from dataclasses import dataclass, field
from ipaddress import IPv4Address

from verification.checks.findings import Finding
from verification.harness.markers import find_marker_encoding
from verification.harness.network import RELAY_ADDRESSES, WEB_ADDRESSES
from verification.harness.results import add_result
from verification.harness.tls_stream import KeyLog, StreamError, TcpStream, TlsStream
from verification.harness.wire_format import RecordParser
from verification.region import Region, list_replicas

ETHERNET_HEADER_SIZE = 14
MTU = 1500
IP_HEADER = struct.Struct("!BxH5xB2xII")  # version and header length, length, protocol, addresses
TCP_HEADER = struct.Struct("!HHI4xBB")  # ports, sequence number, header length, flags
TCP_PROTOCOL = 6
SYN, ACK = 0x02, 0x10


@dataclass
class Flow:
    tcp: TcpStream
    tls: TlsStream
    parser: RecordParser = field(default_factory=RecordParser)


class PacketInspector:
    """With has_services, sites may also reach the addresses of relays and of web servers."""

    def __init__(self, region: Region, key_log: KeyLog, has_services: bool = False) -> None:
        self._relay_addresses = {int(IPv4Address(x)) for x in RELAY_ADDRESSES if has_services}
        self._web_addresses = {int(IPv4Address(x)) for x in WEB_ADDRESSES if has_services}
        self._sites = {
            int(IPv4Address(replica.host)): replica for replica in list_replicas(region.sites)
        }
        self._key_log = key_log
        self._flows: dict[tuple[int, int, int, int], Flow] = {}
        # Per site, the time and wire size of each packet, interleaved.
        self.packets = {site.site_id: array("d") for site in region.sites}
        self._recipients = Finding("P6", "every packet is TCP to a graph neighbor")
        self._records = Finding("P6", "every peer byte is TLS and decrypts to fixed-size records")
        self._markers = Finding("P6", "no decrypted peer payload contains marker readings")
        self._renewals = Finding("P4", "each renewal names its connection's last live embedding")
        self.completeness = Finding("P7", "every packet is captured and fits MTU 1500")
        self.findings = [self._recipients, self._records, self._markers, self.completeness]
        self.findings.append(self._renewals)

    def inspect_packet(self, sent_at: float, packet: bytes) -> None:
        first_byte, size, protocol, source, destination = IP_HEADER.unpack_from(packet)
        site, recipient = self._sites[source], self._sites.get(destination)
        if recipient and recipient.site_id == site.site_id:
            return  # replication, which does not leave the site
        if destination in self._web_addresses:
            return  # a poll, which is no peer traffic
        self.packets[site.site_id].extend((sent_at, size + ETHERNET_HEADER_SIZE))
        add_result(self.completeness, site.site_id, size > MTU and f"packet of {size} bytes")
        if destination in self._relay_addresses:
            return  # it counts for P7, but the relay's exchange precedes the TLS records
        problem = None
        if protocol == TCP_PROTOCOL and recipient and recipient.site_id in site.neighbors:
            self._inspect_segment(source, destination, packet[(first_byte & 15) * 4 : size])
        else:
            name = recipient.site_id if recipient else f"address {destination:#x}"
            problem = f"packet of IP protocol {protocol} to {name} at {sent_at:.3f}"
        add_result(self._recipients, site.site_id, problem)

    def _inspect_segment(self, source: int, destination: int, segment: bytes) -> None:
        source_port, destination_port, sequence, offset, flags = TCP_HEADER.unpack_from(segment)
        key = (source, source_port, destination_port, destination)
        flow = self._flows.get(key)
        if flags & SYN and not (flow and flow.tcp.syn_sequence == sequence):
            client_flow = self._flows.get(key[::-1]) if flags & ACK else None
            tls = TlsStream(self._key_log, client_flow and client_flow.tls)
            flow = self._flows[key] = Flow(TcpStream(sequence), tls)
        if not (payload := segment[(offset >> 4) * 4 :]):
            return
        site_id = self._sites[source].site_id
        try:
            if flow is None or flags & SYN:
                raise StreamError("payload outside an established connection")
            for plaintext in flow.tls.decrypt_bytes(flow.tcp.add_segment(sequence, payload)):
                encoding = find_marker_encoding(plaintext)
                add_result(self._markers, site_id, encoding and f"markers encoded as {encoding}")
                flow.parser.validate_plaintext(plaintext)
                add_result(self._records, site_id, None)
                add_result(self._renewals, site_id, flow.parser.false_renewal)
        except StreamError as error:
            add_result(self._records, site_id, str(error))

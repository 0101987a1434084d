"""One site's end of its simulated connections. It counts frames and ACKs, but no handshakes."""

from dataclasses import dataclass, field

from splitcast.engine.engine import Engine
from splitcast.protocol.budget import FRAME_OVERHEAD, SEGMENT_OVERHEAD, compute_frame_interval
from splitcast.protocol.messages import Frame, ProtocolError, decode_frames
from splitcast.protocol.outbox import SendWindow
from splitcast.simulation.corruption import FrameCorrupter
from splitcast.simulation.host import Host
from splitcast.simulation.network import Packet, SimulatedNetwork
from splitcast.simulation.region import PARAMETERS
from splitcast.simulation.rollback_checks import RollbackChecker
from splitcast.simulation.schedule import FaultKind
from splitcast.simulation.step_checks import StepChecker
from splitcast.transport.network import SILENCE_TIMEOUT_S

MAX_SEGMENT_SIZE = 1448


@dataclass
class Endpoint:
    session: object  # the same at both ends of a connection
    frame_interval: int
    timeout_s: float
    receive_time: float
    send_monotonic: float = 0.0
    buffer: bytes = b""
    has_first_frame: bool = False
    # A copy repeats whole frames: repeating part of one would be corruption, not duplication.
    decoded_frames: dict[bytes, list[Frame]] = field(default_factory=dict)


class SimulatedTransport:
    def __init__(
        self, host: Host, network: SimulatedNetwork, steps: StepChecker, rollbacks: RollbackChecker
    ) -> None:
        self.engine: Engine | None = None
        self.is_blocked = False  # handshakes run on the trainer thread, so a commit delays them
        self._site_id = steps.site_id
        self._host = host
        self._network = network
        self._steps = steps
        self._rollbacks = rollbacks
        self._corrupter = FrameCorrupter(host.generator)
        self._endpoints: dict[str, Endpoint] = {}

    def close(self) -> None:
        """Lose all connections. Frames in flight still reach the neighbors."""
        self.engine = None
        self.is_blocked = False
        self._endpoints.clear()

    def try_connect(self, other: "SimulatedTransport", time: float) -> None:
        """Open a session if either end has none, and both can complete a handshake."""
        directions = ((self, other), (other, self))
        if all(remote._site_id in local._endpoints for local, remote in directions):
            return
        if not all(local._can_reach(remote._site_id, time) for local, remote in directions):
            return
        session = object()
        frame_interval = {local: local._compute_frame_interval() for local, _ in directions}
        timeout_s = SILENCE_TIMEOUT_S * max(frame_interval.values())
        for local, remote in directions:
            assert local.engine is not None
            if remote._site_id in local._endpoints:
                local.receive_frames(time)  # a connection is read before it is replaced
            endpoint = Endpoint(session, frame_interval[remote], timeout_s, receive_time=time)
            local._endpoints[remote._site_id] = endpoint
            data = local.engine.open_edge(remote._site_id, local._host.read_clocks(time))
            local.engine.bucket.charge_bytes(len(data) + FRAME_OVERHEAD)
            local.send_frames({remote._site_id: data}, time)

    def receive_frames(self, time: float) -> SendWindow:
        assert self.engine is not None
        acknowledgment_bytes = 0
        for packet in self._network.receive_packets(self._site_id, time):
            endpoint = self._endpoints.get(packet.sender_id)
            if endpoint and endpoint.session is packet.session:
                self._read_packet(self.engine, endpoint, packet, time)
                if not packet.is_copy:
                    segment_count = -(-len(packet.data) // MAX_SEGMENT_SIZE)
                    acknowledgment_bytes += segment_count * SEGMENT_OVERHEAD
                    local_time = self._host.get_local_time(packet.arrival_time)
                    self._steps.record_sent_bytes(segment_count * SEGMENT_OVERHEAD, local_time)
        monotonic = self._host.read_clocks(time).monotonic
        self.engine.bucket.get_tokens(monotonic)
        self.engine.bucket.charge_bytes(acknowledgment_bytes)

        writable_ids, throttled_ids = [], []
        for neighbor_id, endpoint in sorted(self._endpoints.items()):
            elapsed_steps = round((monotonic - endpoint.send_monotonic) / PARAMETERS.step_period_s)
            if time - endpoint.receive_time > endpoint.timeout_s:
                del self._endpoints[neighbor_id]
            elif max(elapsed_steps, 1) >= endpoint.frame_interval:
                writable_ids.append(neighbor_id)
            else:
                throttled_ids.append(neighbor_id)
        return SendWindow(writable_ids, self.engine.bucket.unacknowledged_limit, throttled_ids)

    def send_frames(self, frames: dict[str, bytes], time: float) -> None:
        local_time = self._host.get_local_time(time)
        byte_count = sum(len(data) + FRAME_OVERHEAD for data in frames.values())
        self._steps.record_sent_bytes(byte_count, local_time)
        self._steps.check_budget(local_time)
        for neighbor_id, data in frames.items():
            self._steps.check_sent_frame(decode_frames(data)[0][0])
            for fault in self._host.list_active_faults(time):
                data = self._corrupter.corrupt_frame(neighbor_id, data, fault)
            if self._host.find_fault(FaultKind.WRONG_SIZES, time):
                data = self._corrupter.resize_frame(data)
            endpoint = self._endpoints[neighbor_id]
            endpoint.send_monotonic = self._host.read_clocks(time).monotonic
            self._network.send_packet(self._site_id, neighbor_id, endpoint.session, data, time)

    def _read_packet(self, engine: Engine, endpoint: Endpoint, packet: Packet, time: float) -> None:
        try:
            if packet.is_copy:
                frames = endpoint.decoded_frames.get(packet.data, [])
            else:
                frames, endpoint.buffer = decode_frames(endpoint.buffer + packet.data)
        except ProtocolError:
            del self._endpoints[packet.sender_id]
            return
        if packet.has_copy:
            endpoint.decoded_frames[packet.data] = frames
        arrival = self._host.read_clocks(packet.arrival_time)
        for frame in frames:
            if not packet.is_copy:
                self._steps.record_received_frame(packet.sender_id, frame)
                self._rollbacks.record_received_frame(packet.sender_id, frame)
            if engine.receive_frame(packet.sender_id, frame, arrival):
                endpoint.receive_time = time
        if frames and not packet.is_copy and not endpoint.has_first_frame:
            endpoint.has_first_frame = True
            now = self._host.read_clocks(time)
            self.send_frames(engine.answer_neighbor(packet.sender_id, now), time)

    def _can_reach(self, neighbor_id: str, time: float) -> bool:
        return (
            self.engine is not None
            and not self.is_blocked
            and not self._host.find_fault(FaultKind.PAUSE, time)
            and self._network.is_reachable(self._site_id, neighbor_id, time)
            and self.engine.bucket.get_tokens(self._host.read_clocks(time).monotonic) >= 0
        )

    def _compute_frame_interval(self) -> int:
        assert self.engine is not None
        budget = self.engine.options.budget_bytes_per_s
        return compute_frame_interval(len(self.engine.neighbors), budget, PARAMETERS.step_period_s)

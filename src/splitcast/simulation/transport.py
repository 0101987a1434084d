"""Drives the production transport over simulated links, and shows its frames to the checkers."""

import random
from collections.abc import Callable

from splitcast.protocol.messages import Frame
from splitcast.protocol.peer_protocol import PeerProtocol, SendWindow
from splitcast.schema.instant import Instant
from splitcast.simulation.corruption import FrameCorrupter
from splitcast.simulation.link import SimulatedLink
from splitcast.simulation.network import SimulatedNetwork
from splitcast.simulation.rollback_checks import RollbackChecker
from splitcast.simulation.schedule import REPEAT_KINDS, FaultKind
from splitcast.simulation.step_checks import StepChecker
from splitcast.transport.edge import Connection, Edge
from splitcast.transport.link import Link
from splitcast.transport.machine import PeerMachine

POWER_LOSS_PROBABILITY = 0.5  # of a crash; otherwise the kernel resets the connections


class SimulatedTransport:
    """One host's kernel and listener, which outlive the site's processes."""

    def __init__(
        self, network: SimulatedNetwork, steps: StepChecker, rollbacks: RollbackChecker
    ) -> None:
        self.site_id = steps.site_id
        self.network = network
        self.steps = steps
        self.rollbacks = rollbacks
        self.host = network.hosts[self.site_id]
        self.neighbors: dict[str, SimulatedTransport] = {}
        self.machine: ObservedMachine | None = None
        self.on_wake: Callable[[], None] = lambda: None
        self._links: list[SimulatedLink] = []
        self._backlog: list[SimulatedLink] = []
        self._is_powered_off = False

    def start_machine(self, protocol: PeerProtocol) -> "ObservedMachine":
        for link in self._links:
            link.is_powered_off = False  # the rebooted kernel answers their segments with a reset
        self._links, self._is_powered_off = [], False
        self.machine = ObservedMachine(protocol, self)
        self.machine.set_neighbors(protocol.list_neighbor_ids(), self.read_clocks())
        return self.machine

    def stop_machine(self) -> None:
        """Frames in flight still reach the neighbors."""
        if self.machine:
            self._is_powered_off = self.host.generator.random() < POWER_LOSS_PROBABILITY
            self._links = [link for link in self._links if not link.is_closed]
            for link in self._links:
                link.is_powered_off = self._is_powered_off
                link.close()
            self.machine, self._backlog = None, []

    def poll_connections(self) -> float:
        """Handle all ready links and timers. Return the monotonic time of the next timer."""
        assert self.machine
        now = self.read_clocks()
        while self._backlog:
            self.machine.accept_link(self._backlog.pop(0), now)
        while True:
            timer = self.machine.handle_timers(now)
            ready = [link for link in self._links if link.is_ready()]
            if not ready:
                return timer
            for link in ready:
                self.machine.handle_ready(link, now)

    def dial_neighbor(self, neighbor_id: str) -> list[Link]:
        link = self._add_link(SimulatedLink(self.network, self, neighbor_id, is_client=True))
        link.connect(lambda client: self.neighbors[neighbor_id]._accept_link(client, self.site_id))
        return [link]

    def record_packet(self, byte_count: int) -> None:
        local_time = self.host.get_local_time(self.network.time)
        self.steps.record_sent_bytes(byte_count, local_time)
        self.steps.check_budget(local_time)

    def wake_trainer(self) -> None:
        self.on_wake()

    def read_clocks(self) -> Instant:
        return self.host.read_clocks(self.network.time)

    def _add_link(self, link: SimulatedLink) -> SimulatedLink:
        self._links = [*(item for item in self._links if not item.is_closed), link]
        return link

    def _accept_link(self, client: SimulatedLink, client_id: str) -> None:
        if self._is_powered_off:
            return
        server = client.peer or SimulatedLink(self.network, self, client_id, is_client=False)
        if self.machine is None:
            server.is_closed = True
        elif client.peer is None:
            self._backlog.append(self._add_link(server))
            self.wake_trainer()
        client.answer_connect(server)


class ObservedMachine(PeerMachine):
    """Corrupts, drops and repeats frames as the faults say. TLS lets no network do that."""

    def __init__(self, protocol: PeerProtocol, transport: SimulatedTransport) -> None:
        generator = random.Random(protocol.incarnation)
        super().__init__(protocol, transport.dial_neighbor, generator, transport.read_clocks())
        self.drop_probability = 0.0  # per frame, when the process crashes between two sends
        self._transport = transport
        self.on_change = self._discard_copies
        self._corrupter = FrameCorrupter(transport.host.generator)
        # Separate, so that removing the copies from a schedule changes no other random draw.
        self._copy_generator = random.Random(protocol.incarnation + 1)
        self._copies: list[tuple[float, str, Frame]] = []

    def receive_frames(self, now: Instant) -> SendWindow:
        window = super().receive_frames(now)
        self._deliver_copies(self._transport.network.time)
        return window

    def _deliver_copies(self, time: float) -> None:
        for copy_time, neighbor_id, frame in self._copies:
            if copy_time <= time:
                arrival = self._transport.host.read_clocks(copy_time)
                self.protocol.receive_frame(neighbor_id, frame, arrival)
        self._copies = [copy for copy in self._copies if copy[0] > time]

    def _discard_copies(self, edge: Edge) -> None:
        """Like TLS, never deliver a frame in a later session."""
        self._copies = [copy for copy in self._copies if copy[1] != edge.neighbor_id]

    def _deliver_frame(self, connection: Connection, frame: Frame) -> bool:
        assert connection.edge and isinstance(connection.link, SimulatedLink)
        transport, neighbor_id = self._transport, connection.edge.neighbor_id
        self._deliver_copies(connection.link.arrival_time)
        transport.steps.record_received_frame(neighbor_id, frame)
        transport.rollbacks.record_received_frame(neighbor_id, frame)
        for fault in transport.network.list_faults(transport.site_id, neighbor_id):
            if fault.kind in REPEAT_KINDS:
                delay_s = self._copy_generator.uniform(0, fault.magnitude)
                self._copies.append((connection.link.arrival_time + delay_s, neighbor_id, frame))
        return super()._deliver_frame(connection, frame)

    def _write_frame(self, connection: Connection, frame: Frame, prefix: bytes = b"") -> int:
        assert connection.edge
        host, time = self._transport.host, self._transport.network.time
        if self.drop_probability and self._generator.random() < self.drop_probability:
            return 0
        self._transport.steps.check_sent_frame(frame)
        loss = host.find_fault(FaultKind.LOST_FRAMES, time)
        if loss and not prefix and self._generator.random() < loss.magnitude:
            return 0
        for fault in host.list_active_faults(time):
            frame = self._corrupter.corrupt_frame(connection.edge.neighbor_id, frame, fault)
        if not host.find_fault(FaultKind.WRONG_SIZES, time):
            return super()._write_frame(connection, frame, prefix)
        data = prefix + self._corrupter.resize_frame(connection.encoder.encode_frame(frame))
        connection.link.send_plaintext(data)
        return len(data)

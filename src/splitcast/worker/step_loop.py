"""The worker's main loop: wait for the next step, run it, and publish it.

The loop is the same with and without replicas. What differs is behind `LoopPolicy`.
"""

import math
import random
from collections.abc import Callable
from typing import Protocol

from splitcast.compiler.working_set import prefetch_section, record_sections
from splitcast.ipc.publication import Publication
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.system.clocks import read_monotonic
from splitcast.system.foreground import (
    POLL_PERIOD_S,
    has_paused_threads,
    has_urgent_threads,
    run_in_foreground,
)
from splitcast.transport.network import PeerNetwork
from splitcast.worker.fencing import Fence
from splitcast.worker.monitors.site_monitor import SiteMonitor
from splitcast.worker.publisher import RecordPublisher
from splitcast.worker.runtime import SiteRuntime, TrainingEndedError
from splitcast.worker.step_role import StepRole

MAX_IDLE_DELAY_S = 0.1  # within the delay that a large site's step may have
# Updates until a step's objects are recorded, which takes as long as 10 steps. The first recording
# follows the start's traces and connections. Later ones replace outdated addresses.
FIRST_RECORDING_DELAYS, LATER_RECORDING_DELAYS = range(16, 48), range(3000, 4200)


class LoopPolicy(Protocol):
    def wait_for_training(self) -> float | None:
        """Return when the loop must call again. If this process does not train, sleep for None."""

    def observe_network(self, network: PeerNetwork) -> None: ...

    def prepare_step(self) -> bool:
        """Return whether the step that is due may run."""

    def share_publication(self, publication: Publication) -> None: ...


class StandalonePolicy:
    """A site without replicas always trains, unless its fence finds that it has been replaced."""

    def __init__(
        self,
        runtime: SiteRuntime,
        monitor: SiteMonitor,
        fence: Fence,
        apply_new_blocks: Callable[[], None],
    ) -> None:
        self._runtime, self._monitor, self._fence = runtime, monitor, fence
        self._apply_new_blocks = apply_new_blocks

    def wait_for_training(self) -> float | None:
        return math.inf

    def observe_network(self, network: PeerNetwork) -> None:
        self._fence.observe_notices(network.identity.server_names)
        self._fence.observe_recovery(self._runtime.engine.recovery)

    def prepare_step(self) -> bool:
        self._apply_new_blocks()
        self._monitor.save_lost_span()
        return True

    def share_publication(self, publication: Publication) -> None:
        """Its only readers are its own servers."""


class ReplicaPolicy:
    """A replica trains while it holds the lease, and gives the others what it publishes."""

    def __init__(
        self,
        runtime: SiteRuntime,
        monitor: SiteMonitor,
        role: StepRole,
        publisher: RecordPublisher,
        get_configuration: Callable[[], SiteConfiguration],
    ) -> None:
        self._runtime, self._monitor, self._role = runtime, monitor, role
        self._publisher, self._get_configuration = publisher, get_configuration

    def wait_for_training(self) -> float | None:
        configuration = self._get_configuration()
        return self._role.wait_for_training(configuration, self._publisher.publish_state)

    def observe_network(self, network: PeerNetwork) -> None:
        """The lease fences it."""

    def prepare_step(self) -> bool:
        if not self._role.is_trainer:
            return False
        if self._monitor.save_lost_span():
            self._role.share_loss()
        return True

    def share_publication(self, publication: Publication) -> None:
        if self._role.epoch and publication.fallback:
            self._role.publish_forecast(self._role.epoch, publication)


class StepLoop:
    """Drives the runtime and the publisher on one thread. `policy` may change between passes."""

    def __init__(
        self,
        runtime: SiteRuntime,
        publisher: RecordPublisher,
        policy: LoopPolicy,
        follow_configuration: Callable[[], None],
    ) -> None:
        self.policy = policy
        self._runtime, self._publisher = runtime, publisher
        self._follow_configuration = follow_configuration
        self._schedule_recording(FIRST_RECORDING_DELAYS)

    def run_pass(self) -> None:
        """Wait for one event of the network or for the next deadline, and do what is due."""
        engine = self._runtime.engine
        update_count = engine.checkpoint.update_count
        if (
            update_count < self._recording_update_count
            or engine.publisher.is_large  # its objects exceed the cache
            or engine.shedder.is_shedding()
        ):
            self._wait_and_work()
            return
        record_sections(self._wait_and_work)
        has_updated = engine.checkpoint.update_count > update_count
        self._schedule_recording(LATER_RECORDING_DELAYS if has_updated else FIRST_RECORDING_DELAYS)

    def _schedule_recording(self, delays: range) -> None:
        """The delay is random, so that the sites of one machine record at different times."""
        update_count = self._runtime.engine.checkpoint.update_count
        self._recording_update_count = update_count + random.choice(delays)

    def _wait_and_work(self) -> None:
        runtime, publisher = self._runtime, self._publisher
        self._follow_configuration()
        deadline = self.policy.wait_for_training()
        if deadline is None or (network := runtime.network) is None:
            self.publish_forecast()
            return
        if has_paused_threads():  # deferred readings are in the forecasts, unlike a correction
            runtime.engine.publisher.screening_slice_count = 0
        step_time = runtime.engine.get_next_step_time()
        if step_time == 0:
            self._delay_idle_work(network)
        network.poll_connections(min(step_time, deadline, publisher.refresh_time))
        if (now := read_monotonic()) >= step_time:
            prefetch_section("receive")
        self.policy.observe_network(network)
        if now >= step_time:
            self._follow_configuration()
            try:
                if self.policy.prepare_step():
                    with run_in_foreground():
                        runtime.run_step()
                        self._renew_due_inputs()
            except TrainingEndedError:
                pass
        if now >= publisher.refresh_time or (now >= step_time and not publisher.is_current()):
            self.publish_forecast(keeps_readings=True)

    def _renew_due_inputs(self) -> None:
        """A large site's work may outlast its inputs. Publishing that would omit all neighbors."""
        publisher = self._runtime.engine.publisher
        if publisher.is_large and read_monotonic() >= publisher.get_renewal_time():
            self._runtime.renew_inputs()

    def _delay_idle_work(self, network: PeerNetwork) -> None:
        """Wait for a thread that has taken a turn, and for the step's remaining frames."""
        engine = self._runtime.engine
        end_time = min(read_monotonic() + MAX_IDLE_DELAY_S, engine.get_due_time())
        while (now := read_monotonic()) < end_time and (
            has_urgent_threads() or (engine.exchange.unsent_costs and not engine.prefers_batches())
        ):
            network.poll_connections(min(now + POLL_PERIOD_S, end_time))

    def publish_forecast(self, keeps_readings: bool = False) -> None:
        with run_in_foreground():
            self.policy.share_publication(self._publisher.publish_state(keeps_readings))

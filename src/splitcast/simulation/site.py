"""Drives one production engine as the site process does, and reports to the checkers."""

import dataclasses
import math
import random
from collections import Counter
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from splitcast.engine.checkpoint import PendingStep, Provenance
from splitcast.engine.engine import SLOW_COMMIT_FRACTION, Engine, EngineOptions
from splitcast.history.history import History
from splitcast.protocol.quantization import has_slots
from splitcast.region.manifest import Manifest
from splitcast.schema.forecast import Forecast
from splitcast.schema.instant import Instant
from splitcast.schema.readings import ReadingBlock
from splitcast.simulation.digest_model import ObservedDigestModel
from splitcast.simulation.forecast_checks import ForecastChecker
from splitcast.simulation.host import Host
from splitcast.simulation.network import SimulatedNetwork
from splitcast.simulation.observed_model import ObservedModel
from splitcast.simulation.region import change_layout, select_readings
from splitcast.simulation.schedule import CrashPoint, FaultKind, Schedule
from splitcast.simulation.step_checks import SavedStep, StepChecker
from splitcast.simulation.transport import ObservedMachine, SimulatedTransport

COMMIT_DURATION_RANGE_S = (0.001, 0.02)


class SimulatedSite:
    """Owns one site's engine, transport and checkers. A crash discards the engine."""

    def __init__(
        self,
        site_id: str,
        manifest: Manifest,
        readings: ReadingBlock,
        schedule: Schedule,
        host: Host,
        network: SimulatedNetwork,
    ) -> None:
        self.site_id = site_id
        self.host = host
        self.time = 0.0  # true time, set by the simulator before each call
        self.neighbor_ids = manifest.sites[site_id].neighbors
        self.steps = StepChecker(site_id, self.neighbor_ids, schedule.budget_bytes_per_s)
        max_reading = float(np.nanmax(readings.values["flow"]))
        self.forecasts = ForecastChecker(self.steps, schedule, max_reading)
        self.rollbacks = self.forecasts.rollbacks
        self.transport = SimulatedTransport(network, self.steps, self.rollbacks)
        self.engine: Engine | None = None
        self.crash_point: CrashPoint | None = None  # at which the process will crash
        self.is_polling = False  # the last sleep is the trainer's, which a ready link ends
        self.start_time = 0.0
        self.save_time = 0.0
        self.shed_time = -math.inf  # of the newest saved step without an update
        self.degraded_time = 0.0  # of the newest request without a joint forecast
        self.counts: Counter[str] = Counter()
        self._manifest, self._changed_manifest = manifest, change_layout(manifest, site_id)
        self._readings = readings
        self._feed_time = -math.inf
        self._history = History(
            manifest.parameters, manifest.sites[site_id].detectors, manifest.links
        )
        self._generator = random.Random(f"{schedule.seed}:{site_id}")
        self._options = EngineOptions(
            strict_fallback=schedule.strict_fallback,
            budget_bytes_per_s=schedule.budget_bytes_per_s,
            model_type=ObservedDigestModel if schedule.digest_model else ObservedModel,
        )

    def start_process(self, kind: FaultKind) -> Iterator[float]:
        """Reboot after a fault of `kind`. Return the trainer thread, which yields sleep times."""
        self.crash_process()
        self.host.reboot(kind)
        saved_state = self.host.saved_state
        self.engine = Engine(
            self._manifest,
            self.site_id,
            self._history,
            self._options,
            saved_state,
            incarnation=self._generator.getrandbits(63) + 1,
            now=self._read_clocks(),
        )
        self.start_time = self.time
        self.steps.check_resumed_state(self.get_model(), saved_state.checkpoint)
        self.rollbacks.record_start(saved_state, self.engine.incarnation)
        return self._run_trainer(self.engine, self.transport.start_machine(self.engine.exchange))

    def crash_process(self) -> None:
        self.engine = self.crash_point = None
        self.transport.stop_machine()

    def force_recovery(self) -> None:
        """Do what `splitcast site force-recovery` does."""
        self.host.saved_state = replace(self.host.saved_state, provenance=Provenance.SAVED)

    def feed_readings(self) -> None:
        self._history.add_readings(select_readings(self._readings, self._feed_time, self.time))
        self._feed_time = self.time

    def request_forecast(self) -> Forecast | None:
        if self.engine is None:
            return None
        now = self._read_clocks()
        forecast = self.engine.serving_publisher.get_forecast(now.monotonic, now.wall)
        if forecast is None or not (
            forecast.mode == "joint" or self._has_only_empty_inputs(forecast)
        ):
            self.degraded_time = self.time
        if forecast:
            self.counts["forecasts"] += 1
            local_time = self.host.get_local_time(self.time)
            self.forecasts.check_forecast(forecast, self.get_model(), self.time, local_time)
        else:
            self.steps.require(self.save_time <= self.start_time, "P7", "stopped serving")
        return forecast

    def _has_only_empty_inputs(self, forecast: Forecast) -> bool:
        """Return whether all embeddings are fresh, and only empty ones explain the missing ones."""
        assert self.engine is not None
        publisher = self.engine.serving_publisher
        assert publisher.snapshot is not None
        messages = publisher.snapshot.live_messages
        times = publisher.list_expiry_times(messages, forecast.step, forecast.origin)
        if min(times, default=0) <= self.engine.clock.get_time(self._read_clocks().monotonic):
            return False
        empty_count = sum(not has_slots(item.payload, 1) for item in messages if item)
        is_omitted = publisher.is_strict and empty_count > 0
        return is_omitted or empty_count >= len(forecast.missing_neighbors)

    def get_model(self) -> ObservedModel:
        assert self.engine is not None and isinstance(self.engine.model, ObservedModel)
        return self.engine.model

    def _run_trainer(self, engine: Engine, machine: ObservedMachine) -> Iterator[float]:
        while self.engine is engine:
            timer, monotonic = self.transport.poll_connections(), self._read_clocks().monotonic
            if monotonic < engine.get_next_step_time():
                remaining_s = max(min(timer, engine.get_next_step_time()) - monotonic, 0.0)
                fault = self.host.find_fault(FaultKind.CLOCK_RATE, self.time)
                self.is_polling = True
                yield min(remaining_s, 0.5) / max(fault.magnitude if fault else 1, 1) + 1e-4
            else:
                if fault := self.host.find_fault(FaultKind.OVERLOAD, self.time):
                    wait_s = (
                        self._generator.uniform(0, fault.magnitude) * engine.clock.step_period_s
                    )
                    yield min(wait_s, fault.end - self.time)
                    if self.engine is not engine:
                        return
                self._follow_faults(engine, machine)
                yield from self._run_step(engine, machine)
                yield 1e-4

    def _follow_faults(self, engine: Engine, machine: ObservedMachine) -> None:
        """Reconfigure the engine as the faults say."""
        manifest, options = self._manifest, engine.options
        if self.host.find_fault(FaultKind.LAYOUT_CHANGE, self.time):
            manifest = self._changed_manifest
        fault = self.host.find_fault(FaultKind.RECONFIGURATION, self.time)
        if fault and self._generator.random() < fault.magnitude:
            limit = self._options.model.returned_gradient_limit * self._generator.uniform(1, 1.01)
            model = dataclasses.replace(options.model, returned_gradient_limit=limit)
            options = dataclasses.replace(options, model=model)
        if manifest is not engine.manifest or options is not engine.options:
            engine.reconfigure(manifest, self._history, options, self._read_clocks())
            machine.set_neighbors(engine.neighbors, self._read_clocks())
            self.steps.check_resumed_state(self.get_model(), self.host.saved_state.checkpoint)

    def _run_step(self, engine: Engine, machine: ObservedMachine) -> Iterator[float]:
        window = machine.receive_frames(self._read_clocks())
        if self._crash_at(CrashPoint.AFTER_RECEIVE):
            return
        start_time = self.time
        if steps := engine.run_steps(self._read_clocks(), window):
            yield from self._commit_steps(engine, steps)
        if self.engine is not engine:
            return
        self.request_forecast()
        if self.crash_point is CrashPoint.DURING_SEND:
            machine.drop_probability = 0.5
        if is_slow := self.time - start_time > SLOW_COMMIT_FRACTION * engine.clock.step_period_s:
            machine.receive_frames(self._read_clocks())
        machine.send_frames(self._read_clocks())
        if not self._crash_at(CrashPoint.DURING_SEND):
            engine.publish_step()
            if is_slow:
                engine.renew_inputs(self._read_clocks())
            if steps and not engine.commit_error:
                self.save_time = self.time
            self.request_forecast()
            self._crash_at(CrashPoint.AFTER_PUBLISH)

    def _commit_steps(self, engine: Engine, steps: list[PendingStep]) -> Iterator[float]:
        previous = self.host.saved_state.checkpoint
        digest = self.steps.check_updates(self.get_model(), steps, previous, engine.incarnation)
        saved_step = SavedStep(digest, self.time, self.host.get_local_time(self.time))
        self.rollbacks.record_checkpoint(steps[-1].checkpoint)
        self.request_forecast()
        start_time = self._read_clocks().monotonic
        if fault := self.host.find_fault(FaultKind.SLOW_DISK, self.time):
            yield min(fault.magnitude, fault.end - self.time)
        else:
            yield self._generator.uniform(*COMMIT_DURATION_RANGE_S)
        if self.engine is not engine:
            return
        if self._crash_at(CrashPoint.BEFORE_COMMIT):
            return
        fault = self.host.find_fault(FaultKind.FULL_DISK, self.time)
        if fault and self._generator.random() < fault.magnitude:
            engine.abort_steps("no space left on device")
            self.steps.check_resumed_state(self.get_model(), previous)
            return
        self.host.save_checkpoint(steps[-1].checkpoint)
        for pending in steps:
            self.steps.record_saved_step(pending, saved_step)
            is_shed = pending.checkpoint.shed_count > (previous.shed_count if previous else 0)
            self.shed_time = self.time if is_shed else self.shed_time
            self.counts["shed_updates" if is_shed else "updates"] += 1
            self.counts["gradients"] += len(pending.audit_record.gradients_applied)
            previous = pending.checkpoint
        if not self._crash_at(CrashPoint.AFTER_COMMIT):
            now = self._read_clocks()
            engine.confirm_steps(now, now.monotonic - start_time)

    def _crash_at(self, point: CrashPoint) -> bool:
        if self.crash_point is point:
            self.crash_process()
        return self.engine is None

    def _read_clocks(self) -> Instant:
        return self.host.read_clocks(self.time)

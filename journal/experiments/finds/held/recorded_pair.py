"""Two sites whose connection is recorded. Site `a` sends one pool of four detectors."""

import sys
import time
from itertools import pairwise
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "consent"))
from support import Site, WireRecorder, send_request, start_tap, wait_until

from splitcast.protocol.batch_schedule import get_batch_origins
from splitcast.protocol.quantization import dequantize_message
from splitcast.schema.region_parameters import RegionParameters

DAY_S, DAY_COUNT = 86_400, 7


def compute_flows(timestamps, detector_count):
    means = 200 + 120 * np.sin(2 * np.pi * np.asarray(timestamps)[:, None] / DAY_S)
    generator = np.random.default_rng(int(timestamps[0]))
    return np.rint(means * generator.lognormal(0, 0.08, (len(means), detector_count)))


class RecordedPair:
    """The readings cover more than the training window, and end at `end_time`."""

    def __init__(self, region, interval_s, step_period_s, end_time, *options):
        self.region, self.interval_s = region, interval_s
        region.maintainer_directory.mkdir()
        region.run_command(
            *("init", "--time-zone", "UTC", "--history-days", DAY_COUNT, *options),
            *("--interval", interval_s, "--step-period", step_period_s),
        )
        self.sites = first, second = Site(region, "a", 4), Site(region, "b", 4)
        names = first.detector_ids + second.detector_ids
        rows = ["from_detector,to_detector", *map(",".join, pairwise(names))]
        region.links_path.write_text("\n".join(rows) + "\n")
        tap_port = region.allocate_ports(2)
        first.initialize("--advertise-port", tap_port + 1)
        second.initialize("--advertise-port", tap_port)
        cards = [site.directory / "card.toml" for site in self.sites]
        region.run_command("add", *cards, "--links", region.links_path)
        self.parameters = RegionParameters(**region.read_manifest()["parameters"])
        self.recorder = WireRecorder(step_period_s)
        start_tap(first, second, tap_port, self.recorder)
        timestamps = np.arange(end_time - (DAY_COUNT + 3) * DAY_S, end_time, interval_s)
        self.flows = compute_flows(timestamps, 4)
        for site in self.sites:
            site.run_command("join", region.manifest_path, "--yes")
            path, flow = region.directory / f"{site.site_id}.npz", self.flows.astype("f4")
            np.savez(path, timestamps=timestamps, detector_ids=site.detector_ids, flow=flow)
            site.run_command("import", path)
            site.start_process()
        self.write_token = first.read_file("site.toml")["write_tokens"][0]
        second.wait_for_neighbors("a", timeout_s=100)

    def post_flows(self, timestamps, detector_ids, flows, replicas=None):
        rows = [
            {"timestamp": int(timestamp), "detector_id": name, "flow": float(flow)}
            for timestamp, row in zip(timestamps, flows, strict=True)
            for name, flow in zip(detector_ids, row, strict=True)
        ]
        arguments = "/v1/readings", self.write_token, {"readings": rows}

        def post_once():
            sites = replicas or self.sites[:1]
            return any(send_request(x.api_port, *arguments, 3)[0] == 200 for x in sites)

        wait_until(post_once, 30, "a post")

    def list_slots(self, kind, start_time=0):
        """Return the sample time and the first slot of each row that `a` has sent."""
        slots = []
        for message in self.recorder.list_messages("a", kind, start_time):
            origins = [message.origin]
            if kind == "TRAINING_EMBEDDING":
                step = message.step + message.lead
                origins = get_batch_origins(self.parameters, step, message.origin).tolist()
            rows = dequantize_message(message)
            slots += [(origin, row[:6]) for origin, row in zip(origins, rows, strict=False)]
        return slots

    def wait_for_slot(self, kind, origin, timeout_s=60):
        """Return the next slot of `origin` that `a` sends."""
        start_time = time.time() if kind == "TRAINING_EMBEDDING" else 0

        def find_slots():
            return [slot for each, slot in self.list_slots(kind, start_time) if each == origin]

        return wait_until(find_slots, timeout_s, f"a {kind} of {origin}", 1)[-1]

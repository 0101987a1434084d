"""Records the training rows of a site whose border block lags, around a correction of its oldest
readings and its catching up. Usage: stopped_block_values.py LAG_INTERVALS

The correction may change no sent value. Catching up moves the window, and so the profiles of all
members, whose changes are only printed.
"""

import sys
import time
from itertools import pairwise
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "held"))
from recorded_pair import DAY_COUNT, DAY_S, RecordedPair, compute_flows
from support import Site, WireRecorder, log, run_test, start_tap

from splitcast.protocol.batch_schedule import get_batch_origins
from splitcast.protocol.quantization import dequantize_message
from splitcast.schema.region_parameters import RegionParameters

INTERVAL_S, STEP_PERIOD_S, LAG_COUNT = 900, 0.1, int(sys.argv[1])
END_TIME = int(time.time()) // INTERVAL_S * INTERVAL_S
BORDER = slice(100, None)  # the second road of site `a`, which is one block


class LaggingPair(RecordedPair):
    def __init__(self, region):
        region.maintainer_directory.mkdir()
        region.run_command(
            *("init", "--time-zone", "UTC", "--history-days", DAY_COUNT),
            *("--interval", INTERVAL_S, "--step-period", STEP_PERIOD_S),
        )
        self.sites = first, second = Site(region, "a", 200), Site(region, "b", 4)
        roads = first.detector_ids[:100], first.detector_ids[BORDER] + second.detector_ids
        rows = [",".join(pair) for road in roads for pair in pairwise(road)]
        region.links_path.write_text("\n".join(["from_detector,to_detector", *rows, ""]))
        tap_port = region.allocate_ports(2)
        first.initialize("--advertise-port", tap_port + 1)
        second.initialize("--advertise-port", tap_port)
        cards = [site.directory / "card.toml" for site in self.sites]
        region.run_command("add", *cards, "--links", region.links_path)
        self.parameters = RegionParameters(**region.read_manifest()["parameters"])
        self.recorder = WireRecorder(STEP_PERIOD_S)
        start_tap(first, second, tap_port, self.recorder)
        timestamps = np.arange(END_TIME - (DAY_COUNT + 4) * DAY_S, END_TIME, INTERVAL_S)
        for site in self.sites:
            site.run_command("join", region.manifest_path, "--yes")
            path = region.directory / f"{site.site_id}.npz"
            flow = compute_flows(timestamps, len(site.detector_ids)).astype("f4")
            flow[-LAG_COUNT:, BORDER] = np.nan
            np.savez(path, timestamps=timestamps, detector_ids=site.detector_ids, flow=flow)
            site.run_command("import", path)
            site.start_process()
        self.write_token = first.read_file("site.toml")["write_tokens"][0]

    def list_training_slots(self, start_time):
        """Return the sample time, the index and the channels of each sent slot."""
        for message in self.recorder.list_messages("a", "TRAINING_EMBEDDING", start_time):
            step = message.step + message.lead
            origins = get_batch_origins(self.parameters, step, message.origin).tolist()
            for origin, row in zip(origins, dequantize_message(message), strict=False):
                for index, slot in enumerate(row[: len(row) // 6 * 6].reshape(-1, 6)):
                    yield (origin, index), slot


def test(region):
    pair, known, max_change = LaggingPair(region), {}, 0
    border_ids, block_end = pair.sites[0].detector_ids[BORDER], END_TIME - LAG_COUNT * INTERVAL_S
    time.sleep(10)
    for phase in ("start", "correction", "catching up"):
        if phase == "correction":
            times = block_end - DAY_COUNT * DAY_S + INTERVAL_S * np.arange(-4, 0)
            corrected_ids = border_ids[-1::-5]  # at most one member of most pools
            flows = np.rint(0.6 * compute_flows(times, len(corrected_ids)))
            pair.post_flows(times, corrected_ids, flows)
        elif phase == "catching up":
            times = np.arange(block_end, END_TIME, INTERVAL_S)
            pair.post_flows(times, border_ids, compute_flows(times, len(border_ids)))
        start_time = time.time()
        time.sleep(35)
        slots = list(pair.list_training_slots(start_time))
        sent = [(x, y) for x, y in slots if y.any() and x[0] < block_end - 3 * 3600]
        changes = [abs(y - known[x])[2:].max() for x, y in sent if x in known]
        known = dict(sent) | known
        log(f"{phase}: {len(sent)} of {len(slots)} slots, {len(changes)} again", max([0, *changes]))
        if phase == "correction":
            max_change = max([0, *changes])
    return max_change > 0.03, f"the largest change of a sent channel is {max_change:.3f}"


run_test(test)

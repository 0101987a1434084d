"""Two sites whose connection is recorded. Site `a` sends one pool of four detectors."""

import time
from functools import partial
from itertools import pairwise

import numpy as np
from support import (
    Site,
    WireRecorder,
    start_tap,
)

from splitcast.protocol.batch_schedule import get_batch_origins
from splitcast.protocol.quantization import dequantize_message
from splitcast.schema.region_parameters import RegionParameters

INTERVAL_S, STEP_PERIOD_S, DAY_COUNT, DAY_S = 900, 0.05, 16, 86_400
END_TIME = int(time.time()) // INTERVAL_S * INTERVAL_S
RECENT_DAY_COUNT = 3
RECENT_START = END_TIME - RECENT_DAY_COUNT * DAY_S


def compute_level(timestamps, phase):
    return 200 + 120 * np.sin(2 * np.pi * timestamps / DAY_S + phase)


def import_history(site, phases, *options, recent_factor=1):
    """`recent_factor` multiplies the last RECENT_DAY_COUNT days of the last detector."""
    timestamps = np.arange(END_TIME - 13 * DAY_S, END_TIME, INTERVAL_S)
    means = compute_level(timestamps[:, None], np.array(phases))
    flow = np.rint(means * np.random.default_rng(1).lognormal(0, 0.1, means.shape))
    flow[timestamps >= RECENT_START, -1] *= recent_factor
    path = site.region.directory / f"{site.site_id}.npz"
    np.savez(path, timestamps=timestamps, detector_ids=site.detector_ids, flow=flow.astype("f4"))
    site.run_command("import", path, *options)


def collect_slots(recorder, parameters, start_time):
    """Return the first slot of each training row of site `a`, by its sample time."""
    slots = {}
    for message in recorder.list_messages("a", "TRAINING_EMBEDDING", start_time):
        origins = get_batch_origins(parameters, message.step + message.lead, message.origin)
        for origin, row in zip(origins.tolist(), dequantize_message(message), strict=True):
            slots.setdefault(origin, row[:6])
    return slots


def start_pair(region, model_settings=""):
    """Return the sites once `a` has sent its past, and `collect_slots` for a start time."""
    options = "--interval", INTERVAL_S, "--step-period", STEP_PERIOD_S, "--history-days", DAY_COUNT
    region.maintainer_directory.mkdir()
    region.run_command("init", "--time-zone", "UTC", *options)
    sites = first, second = Site(region, "a", 4), Site(region, "b", 4)
    names = first.detector_ids + second.detector_ids
    rows = ["from_detector,to_detector", *map(",".join, pairwise(names))]
    region.links_path.write_text("\n".join(rows) + "\n")
    tap_port = region.allocate_ports(2)
    first.initialize("--advertise-port", tap_port + 1)
    second.initialize("--advertise-port", tap_port)
    cards = [site.directory / "card.toml" for site in sites]
    region.run_command("add", *cards, "--links", region.links_path)
    parameters = RegionParameters(**region.read_manifest()["parameters"])
    start_tap(first, second, tap_port, recorder := WireRecorder(STEP_PERIOD_S))

    for site in sites:
        site.run_command("join", region.manifest_path, "--yes")
        path = site.directory / "site.toml"
        path.write_text(path.read_text().replace("[model]\n", f"[model]\n{model_settings}\n"))
        assert model_settings in path.read_text()
        import_history(site, [0, 0.1, 0.2, 0])
        site.start_process()
    second.wait_for_neighbors("a", timeout_s=100)
    time.sleep(35)
    return sites, partial(collect_slots, recorder, parameters)

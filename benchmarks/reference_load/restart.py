"""Kill a fraction of the sites under load, and time their restart by the supervisor."""

import os
import random
import signal
import time
from contextlib import suppress

import numpy as np

from verification.record import MODES, Defect
from verification.region import Region

MIN_DOWNTIME_S = 0.5  # an earlier request may have reached a site before its signal


def select_restarted_indexes(region: Region, fraction: float) -> list[int]:
    """One site keeps running, for the other figures."""
    count = min(round(fraction * len(region.sites)), len(region.sites) - 1)
    return random.Random(0).sample(range(len(region.sites)), count)


def kill_sites(region: Region, indexes: list[int], delay_s: float) -> float:
    """Return the Unix time of the kill."""
    time.sleep(delay_s)
    kill_time = time.time()
    for index in indexes:
        if pid := region.sites[index].pid:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    return kill_time


def summarize_restart(requests: np.ndarray, indexes: list[int], kill_time: float) -> dict:
    """Return the seconds until clients had a forecast, and a joint one, from every killed site."""
    if not indexes:
        return {}
    sent_s = requests["scheduled_us"] / 1e6 - kill_time
    is_served = (requests["status"] == 200) & (requests["defects"] & Defect.NOT_LOADED == 0)
    is_joint = is_served & (requests["mode"] == MODES.index("joint"))
    figures = {}
    for name, is_good in (("restart_serving_s", is_served), ("restart_joint_s", is_joint)):
        rows = is_good & (sent_s > MIN_DOWNTIME_S)
        first_s = np.full(requests["site_index"].max() + 1, np.inf)
        received_s = sent_s[rows] + requests["latency_us"][rows] / 1e6
        np.minimum.at(first_s, requests["site_index"][rows], received_s)
        slowest_s = float(first_s[indexes].max())
        figures[name] = slowest_s if np.isfinite(slowest_s) else None
    return figures

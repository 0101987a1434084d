"""The problems of a site's feed of readings."""

from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.schema.problems import Problem, join_names
from splitcast.schema.status import SiteStatus
from splitcast.system.files import replace_file

STOP_DELAY_FILE = "feed_stop_delay"  # in the state directory
# A feed has stopped once its delay is a multiple of its usual one, within these limits.
USUAL_DELAY_FACTOR = 3
MIN_STOP_DELAY_S, INITIAL_STOP_DELAY_S, MAX_STOP_DELAY_S = 300, 900, 1800
MIN_DELAY_COUNT, MAX_DELAY_COUNT = 5, 60
FAILED_SHARE = 1 / 3  # some detectors of a road network are always stuck or silent
MAX_LISTED_DETECTORS = 5
FLAG_PROBLEMS = {
    "stuck": ("detectors_stuck", "repeat one value or read zero; their readings are masked"),
    "implausible": ("detectors_implausible", "report implausible values, which are masked"),
    "undecided": (
        "detectors_undecided",
        "show a sudden change or an unusual level that is either traffic or a fault",
    ),
    "disrupted": ("traffic_disrupted", "show a sudden change of traffic, which forecasts follow"),
    "stale": ("detectors_silent", "have stopped reporting"),
}
SHIFT_REMEDY = (
    "check the roads and the feed; declare a closure or an event with `splitcast site plan`, or a "
    "lasting level with `site confirm-level`"
)


class FeedMonitor:
    def __init__(self, interval_s: int, path: Path | None = None) -> None:
        """The file at path keeps the learned limit for the next start."""
        self._interval_s, self._path = interval_s, path
        self._latest_reading: int | None = None
        self._arrival_delays_s: deque[int] = deque(maxlen=MAX_DELAY_COUNT)
        self._stop_delay_s = INITIAL_STOP_DELAY_S
        with suppress(OSError, ValueError):
            if path and MIN_STOP_DELAY_S <= (saved_s := int(path.read_bytes())) <= MAX_STOP_DELAY_S:
                self._stop_delay_s = saved_s

    def observe_age(self, origin: int, latest_reading: int | None) -> None:
        """Learn how old the newest reading usually is when a newer one arrives."""
        previous, self._latest_reading = self._latest_reading, latest_reading
        if previous is None or latest_reading is None or latest_reading <= previous:
            return
        delays_s = self._arrival_delays_s
        delays_s.append(origin - previous - self._interval_s)
        if len(delays_s) >= MIN_DELAY_COUNT:
            limit_s = USUAL_DELAY_FACTOR * sorted(delays_s)[len(delays_s) // 2]
            limit_s = min(max(limit_s, MIN_STOP_DELAY_S), MAX_STOP_DELAY_S)
            is_changed, self._stop_delay_s = limit_s != self._stop_delay_s, limit_s
            if is_changed and self._path:
                with suppress(OSError):  # other problems report a failed disk
                    replace_file(self._path, b"%d" % limit_s)

    def is_stopped(self, origin: int, latest_reading: int | None) -> bool:
        limit_s = max(self._stop_delay_s, 2 * self._interval_s)
        return latest_reading is None or origin - latest_reading - self._interval_s > limit_s

    def list_problems(self, status: SiteStatus, future_timestamp: int | None) -> Iterator[Problem]:
        if status.latest_reading is None:
            remedy = "use `splitcast site import` or POST /v1/readings"
            yield Problem("no_readings", "warning", "the site has no readings", remedy)
        elif self.is_stopped(status.origin, status.latest_reading):
            end = format_timestamp(status.latest_reading + self._interval_s)
            remedy = (
                "check that the feed runs, its clock and time zone, and the replies that it gets"
            )
            yield Problem("feed_stopped", "warning", f"no readings since {end}", remedy)
        if future_timestamp:
            yield describe_future_readings(future_timestamp)


def describe_future_readings(latest_timestamp: int) -> Problem:
    message = (
        f"stored readings up to {format_timestamp(latest_timestamp)} are ahead of this host's "
        "clock, and are ignored"
    )
    remedy = "correct the clock; if it is right, use `splitcast site undo` or `site delete`"
    return Problem("future_readings", "warning", message, remedy)


def list_detector_problems(
    flags: Mapping[str, list[str]], detector_count: int
) -> Iterator[Problem]:
    for flag, (code, condition) in FLAG_PROBLEMS.items():
        detector_ids = flags.get(flag, [])
        # A silent detector can be undecided because of the neighbors, but shows no change itself.
        if detector_ids and flag == "undecided":
            stale_ids = set(detector_ids).intersection(flags.get("stale", ()))
            detector_ids = [each for each in detector_ids if each not in stale_ids]
        if detector_ids:
            listed = join_names(detector_ids, MAX_LISTED_DETECTORS)
            remedy = "check those detectors and the feed; /v1/forecast lists all in detector_flags"
            is_routine = (
                flag in ("stuck", "stale") and len(detector_ids) < FAILED_SHARE * detector_count
            )
            if flag in ("undecided", "disrupted"):
                remedy = SHIFT_REMEDY
                is_routine = flag == "disrupted"
            message = f"detectors {condition}: {listed}"
            yield Problem(code, "info" if is_routine else "warning", message, remedy)

"""Marker readings, and the byte patterns that reveal them in a payload, log or metric (P6).

Two values alternate over both time and detectors. A run of readings therefore has the same
pattern along either axis, and is long enough not to occur by chance in gigabytes of embeddings.
"""

import re
import time

import numpy as np

from verification.client import SiteClient
from verification.region import Site

MARKER_FLOWS = (73.18463, 91.42718)  # above 60, so that neither matches the seconds of a timestamp
MARKER_DETECTOR_COUNT = 16
MARKER_SPAN_S = 110 * 60  # covers live inputs and training labels; probe readings are older
MIN_PATTERN_BYTES = 8
TEXT_PREFIXES = [str(flow)[:7].encode() for flow in MARKER_FLOWS]
TEXT_PATTERN = re.compile(rb"(?<!\d)(?:" + b"|".join(map(re.escape, TEXT_PREFIXES)) + rb")")


def build_binary_patterns() -> dict[bytes, str]:
    patterns = dict.fromkeys(TEXT_PREFIXES, "decimal text")
    for dtype in ("u1", "<i2", "<i4", "<i8", "<f2", ">f2", "<f4", ">f4"):
        for flows in (MARKER_FLOWS, MARKER_FLOWS[::-1]):
            pair = np.array(flows).astype(dtype).tobytes()
            patterns[pair * max(1, MIN_PATTERN_BYTES // len(pair))] = dtype
    for flow in (*MARKER_FLOWS, *np.array(MARKER_FLOWS, np.float32)):
        patterns |= {np.array(flow, dtype).tobytes(): dtype for dtype in ("<f8", ">f8")}
    return patterns


BINARY_PATTERNS = build_binary_patterns()


def find_marker_encoding(payload: bytes) -> str | None:
    """Return the encoding in which payload contains marker readings, if it does."""
    return next((name for pattern, name in BINARY_PATTERNS.items() if pattern in payload), None)


def plant_markers(site: Site, interval_s: int) -> None:
    newest_index = int(time.time()) // interval_s - 1
    readings = [
        {
            "timestamp": time_index * interval_s,
            "detector_id": detector_id,
            "flow": MARKER_FLOWS[(time_index + detector_index) % 2],
        }
        for time_index in range(newest_index - MARKER_SPAN_S // interval_s, newest_index + 1)
        for detector_index, detector_id in enumerate(site.detectors[:MARKER_DETECTOR_COUNT])
    ]
    with SiteClient(site, timeout_s=60.0) as client:
        status, reply = client.send_request("/v1/readings", {"readings": readings})
    if reply.get("accepted") != len(readings):
        raise RuntimeError(f"site {site.site_id} refused markers: {status} {str(reply)[:300]}")

"""Suggests links between sites from coordinates (journal/link-suggestions.md).

A road that leaves one site's detectors ends there, and starts again at another site's. The links
that the manifest already has give its heading at both points.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.region.manifest import Link, Manifest
from splitcast.region.membership import get_detector_owners

EARTH_RADIUS_M = 6_371_000.0
MIN_COSINE = 0.0  # a road turns by less than 90 degrees between two detectors


class Suggestion(NamedTuple):
    link: Link
    has_direction: bool  # False if neither detector has a link that shows the driving direction


def suggest_links(manifest: Manifest, max_distance_m: float) -> list[Suggestion]:
    """Pair road ends with road starts of other sites, nearest and straightest first."""
    owners = get_detector_owners(manifest)
    detector_ids = [key for key in manifest.coordinates if key in owners]
    indexes = {key: index for index, key in enumerate(detector_ids)}
    points = _convert_to_cartesian([manifest.coordinates[key] for key in detector_ids])
    headings = np.zeros_like(points)
    for link in manifest.links:
        if link.from_detector in indexes and link.to_detector in indexes:
            ends = [indexes[link.from_detector], indexes[link.to_detector]]
            headings[ends] += _normalize_vectors(points[ends[1]] - points[ends[0]])
    headings = _normalize_vectors(headings)
    has_heading = np.linalg.norm(headings, axis=1) > 0
    sites = np.unique([owners[key] for key in detector_ids], return_inverse=True)[1]
    is_end = ~np.isin(detector_ids, [link.from_detector for link in manifest.links])
    starts = np.flatnonzero(~np.isin(detector_ids, [link.to_detector for link in manifest.links]))
    axis = np.ptp(points, axis=0).argmax() if len(points) else 0
    starts = starts[np.argsort(points[starts, axis])]
    positions = points[starts, axis]

    candidates: list[tuple[float, int, int, float]] = []
    for end in np.flatnonzero(is_end).tolist():
        band = np.searchsorted(positions, points[end, axis] + np.array([-1, 1]) * max_distance_m)
        targets = starts[band[0] : band[1]]
        offsets = points[targets] - points[end]
        distances = np.linalg.norm(offsets, axis=1)
        is_near = (distances <= max_distance_m) & (sites[targets] != sites[end])
        targets, distances = targets[is_near], distances[is_near]
        directions = _normalize_vectors(offsets[is_near])
        cosines = np.minimum(
            directions @ headings[end] if has_heading[end] else 1,
            np.where(has_heading[targets], (directions * headings[targets]).sum(axis=1), 1),
        )
        for index in np.flatnonzero(cosines > MIN_COSINE).tolist():
            cost = distances[index] / cosines[index]
            candidates.append((cost, end, int(targets[index]), float(distances[index])))

    site_pairs = {
        frozenset([owners[link.from_detector], owners[link.to_detector]]) for link in manifest.links
    }
    suggestions, used_ends, used_starts = [], set(), set()
    for _, end, start, distance_m in sorted(candidates):
        source, target = detector_ids[end], detector_ids[start]
        site_pair = frozenset([owners[source], owners[target]])
        has_direction = bool(has_heading[end] or has_heading[start])
        # Without a heading, only the nearest detectors of two sites say anything.
        if (
            end in used_ends
            or start in used_starts
            or (not has_direction and site_pair in site_pairs)
        ):
            continue
        used_ends.add(end)
        used_starts.add(start)
        site_pairs.add(site_pair)
        suggestions.append(Suggestion(Link(source, target, round(distance_m)), has_direction))
    return sorted(suggestions, key=lambda item: item.link.from_detector)


def _convert_to_cartesian(coordinates: list[tuple[float, float]]) -> NDArray[np.float64]:
    latitudes, longitudes = np.radians(coordinates).reshape(-1, 2).T
    radii = np.cos(latitudes)
    axes = [radii * np.cos(longitudes), radii * np.sin(longitudes), np.sin(latitudes)]
    points: NDArray[np.float64] = EARTH_RADIUS_M * np.stack(axes, axis=1)
    return points


def _normalize_vectors(vectors: NDArray[np.float64]) -> NDArray[np.float64]:
    lengths = np.linalg.norm(vectors, axis=-1, keepdims=True)
    units: NDArray[np.float64] = vectors / lengths.clip(1e-6)
    return units

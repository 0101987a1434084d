"""The version of an edge's embedding layout, which both ends derive from their manifests."""

from collections import defaultdict

import msgspec
import xxhash

from splitcast.region.manifest import Link, Manifest, get_published_manifest


def compute_layout_digests(manifest: Manifest, site_id: str, group_size: int) -> dict[str, int]:
    """Hash, for each neighbor, the detectors of both sites, their links and `group_size`."""
    manifest = get_published_manifest(manifest)
    owners = {key: owner for owner, site in manifest.sites.items() for key in site.detectors}
    links: defaultdict[tuple[str, str], list[Link]] = defaultdict(list)
    for link in manifest.links:
        links[owners[link.from_detector], owners[link.to_detector]].append(link)
    digests = {}
    for neighbor_id in manifest.sites[site_id].neighbors:
        ends = sorted((site_id, neighbor_id))
        layout = (
            group_size,
            [manifest.sites[end].detectors for end in ends],
            sorted(
                (link.from_detector, link.to_detector, float(link.distance_m))
                for source in ends
                for target in ends
                for link in links[source, target]
            ),
        )
        digests[neighbor_id] = xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(layout))
    return digests

"""Creation of a whole region by one party: the manifest and every site directory."""

import shutil
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from splitcast.admin.replica_directory import copy_founding_replica, found_group, get_listen_host
from splitcast.admin.site_directory import (
    create_settings,
    initialize_site_directory,
    write_api_identity,
)
from splitcast.cluster.inventory import REPLICAS_DIRECTORY, SITES_DIRECTORY
from splitcast.cluster.workers import create_worker_pool
from splitcast.errors import InputError, StorageError
from splitcast.region.manifest import Manifest
from splitcast.region.manifest_file import MANIFEST_FILE, validate_manifest, write_manifest
from splitcast.region.membership import SiteCard
from splitcast.region.topology import extract_site_manifests
from splitcast.replication.messages import Member
from splitcast.settings.approval import install_manifest
from splitcast.settings.replica_settings import ReplicaSettings
from splitcast.settings.site_configuration import DEFAULT_PEER_BUDGET, HttpsMode, SiteSettings
from splitcast.storage.common.lock import lock_site_directory
from splitcast.system.files import sync_directory

DEFAULT_BASE_PORT = 7100  # 2,000 sites stay below every common ephemeral port range
MAX_VOTER_COUNT = 5
STAGING_DIRECTORY = ".incomplete-region"


@dataclass(frozen=True)
class Deployment:
    """Site i runs on hosts[i % len(hosts)], with peer port base_port + 2i and the next for HTTP."""

    hosts: tuple[str, ...] = ("127.0.0.1",)
    base_port: int = DEFAULT_BASE_PORT
    https: HttpsMode = "auto"
    fallback: str = "partial"
    peer_budget_bytes_per_s: int = DEFAULT_PEER_BUDGET
    replica_count: int = 1
    site_replica_counts: Mapping[str, int] = field(default_factory=dict)  # exceptions, by site_id


class _ReplicaPlan(NamedTuple):
    settings: ReplicaSettings
    peer_port: int  # the next one is for HTTP
    is_voter: bool


@contextmanager
def create_region_directory(directory: Path) -> Iterator[Path]:
    """Yield a staging directory, whose region moves to `directory` only if the body completes."""
    names = REPLICAS_DIRECTORY, SITES_DIRECTORY, MANIFEST_FILE  # nothing runs without the last
    staging_directory = directory / STAGING_DIRECTORY
    directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        try:
            stack.enter_context(lock_site_directory(directory))
        except StorageError:
            raise InputError(f"another process uses {directory}; choose a new directory") from None
        for name in reversed(names):
            if (directory / name).exists():
                raise InputError(f"{directory / name} already exists; choose a new directory")
        shutil.rmtree(staging_directory, ignore_errors=True)  # of a killed command
        staging_directory.mkdir()
        stack.callback(shutil.rmtree, staging_directory)
        yield staging_directory
        for name in names:
            if (staging_directory / name).exists():
                (staging_directory / name).rename(directory / name)
                sync_directory(directory)


def provision_sites(directory: Path, manifest: Manifest, deployment: Deployment) -> Manifest:
    """Write every site directory and region.toml. Return the manifest with addresses and keys."""
    validate_manifest(manifest)
    if deployment.base_port + 2 * len(manifest.sites) > 65536:
        raise InputError(
            f"base port {deployment.base_port} is too high for {len(manifest.sites)} sites "
            "with 2 ports each"
        )
    site_directories = [directory / SITES_DIRECTORY / site_id for site_id in manifest.sites]
    replicas = _plan_replicas(manifest, deployment)
    plans = [
        _plan_site(manifest, deployment, key, index, replicas.get(key, []))
        for index, key in enumerate(manifest.sites)
    ]
    with create_worker_pool(len(manifest.sites)) as executor:
        cards = executor.map(initialize_site_directory, site_directories, *zip(*plans, strict=True))
        sites = {
            card.site_id: card.build_entry(manifest.sites[card.site_id].neighbors) for card in cards
        }
        manifest = replace(manifest, sites=sites)
        excerpts = extract_site_manifests(manifest)
        list(executor.map(install_manifest, site_directories, excerpts.values()))
    write_manifest(directory / MANIFEST_FILE, manifest)
    return manifest


def provision_replicas(directory: Path, manifest: Manifest, deployment: Deployment) -> None:
    """Make each replicated site's directory its first replica, and write the others from it."""
    if plans := _plan_replicas(manifest, deployment):
        with create_worker_pool(len(plans)) as executor:
            list(executor.map(partial(_write_replicas, directory), plans, plans.values()))


def _write_replicas(directory: Path, site_id: str, plans: list[_ReplicaPlan]) -> None:
    first_directory = directory / SITES_DIRECTORY / site_id
    write_api_identity(first_directory, [plan.settings.host for plan in plans])
    members = {
        settings.name: Member(
            host=settings.host, port=settings.port, is_voter=is_voter, has_vote=is_voter
        )
        for settings, _, is_voter in plans
    }
    found_group(first_directory, plans[0].settings, members)
    for settings, peer_port, _ in plans[1:]:
        replica_directory = directory / REPLICAS_DIRECTORY / site_id / settings.name
        copy_founding_replica(first_directory, replica_directory, settings, peer_port)


def _plan_replicas(manifest: Manifest, deployment: Deployment) -> dict[str, list[_ReplicaPlan]]:
    """Spread a site's replicas evenly over the hosts. Their ports follow those of all sites."""
    hosts, counts = deployment.hosts, deployment.site_replica_counts
    if unknown_ids := counts.keys() - manifest.sites.keys():
        raise InputError(f"the region has no site {min(unknown_ids)!r:.100} to replicate")
    port = deployment.base_port + 2 * len(manifest.sites)
    plans: dict[str, list[_ReplicaPlan]] = {}
    for site_index, site_id in enumerate(manifest.sites):
        if (replica_count := counts.get(site_id, deployment.replica_count)) == 1:
            continue
        # A fourth voter would tolerate no more failures than three do.
        voter_count = 3 if replica_count == 4 else min(replica_count, MAX_VOTER_COUNT)
        host_stride = max(len(hosts) // replica_count, 1)
        for index in range(replica_count):
            host = hosts[(site_index + index * host_stride) % len(hosts)]
            peer_port = port if index else deployment.base_port + 2 * site_index
            port += 3 if index else 1
            settings = ReplicaSettings(name=f"r{index + 1}", host=host, port=port - 1)
            plan = _ReplicaPlan(settings, peer_port, index < voter_count)
            plans.setdefault(site_id, []).append(plan)
    if port > 65536:
        raise InputError(f"base port {deployment.base_port} is too high: the last is {port - 1}")
    return plans


def _plan_site(
    manifest: Manifest,
    deployment: Deployment,
    site_id: str,
    index: int,
    replicas: list[_ReplicaPlan],
) -> tuple[SiteSettings, SiteCard]:
    host = deployment.hosts[index % len(deployment.hosts)]
    listen_host = get_listen_host(host)
    peer_port = deployment.base_port + 2 * index
    settings = create_settings(
        site_id=site_id,
        peer_host=listen_host,
        peer_port=peer_port,
        api_host=listen_host,
        api_port=peer_port + 1,
        https=deployment.https,
        fallback=deployment.fallback,
        peer_budget_bytes_per_s=deployment.peer_budget_bytes_per_s,
    )
    detectors = manifest.sites[site_id].detectors
    coordinates = {
        key: manifest.coordinates[key] for key in detectors if key in manifest.coordinates
    }
    card = SiteCard(
        site_id=site_id,
        host=host,
        peer_port=peer_port,
        replica_addresses=tuple(
            (plan.settings.host, plan.peer_port) for plan in replicas[1:] if plan.is_voter
        ),
        detectors=detectors,
        coordinates=coordinates,
    )
    return settings, card

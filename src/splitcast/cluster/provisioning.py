"""Creation of a whole region by one party: the manifest and every site directory."""

import ipaddress
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from splitcast.cluster.inventory import SITES_DIRECTORY
from splitcast.cluster.site_directory import create_settings, initialize_site_directory
from splitcast.cluster.workers import create_worker_pool
from splitcast.errors import InputError
from splitcast.region.approval import install_manifest
from splitcast.region.manifest import Manifest
from splitcast.region.manifest_file import MANIFEST_FILE, validate_manifest, write_manifest
from splitcast.region.membership import SiteCard
from splitcast.region.site_configuration import DEFAULT_PEER_BUDGET, HttpsMode, SiteSettings
from splitcast.region.topology import extract_site_manifests

DEFAULT_BASE_PORT = 7100  # 2,000 sites stay below every common ephemeral port range


@dataclass(frozen=True)
class Deployment:
    """Site i runs on hosts[i % len(hosts)], with peer port base_port + 2i and the next for HTTP."""

    hosts: tuple[str, ...] = ("127.0.0.1",)
    base_port: int = DEFAULT_BASE_PORT
    https: HttpsMode = "auto"
    fallback: str = "partial"
    peer_budget_bytes_per_s: int = DEFAULT_PEER_BUDGET


@contextmanager
def create_region_directory(directory: Path) -> Iterator[None]:
    """Refuse to overwrite a region, and remove the new one if the body raises."""
    for name in (MANIFEST_FILE, SITES_DIRECTORY):
        if (directory / name).exists():
            raise InputError(f"{directory / name} already exists; choose a new directory")
    (directory / SITES_DIRECTORY).mkdir(parents=True)
    try:
        yield
    except BaseException:
        shutil.rmtree(directory / SITES_DIRECTORY)
        (directory / MANIFEST_FILE).unlink(missing_ok=True)
        raise


def provision_sites(directory: Path, manifest: Manifest, deployment: Deployment) -> Manifest:
    """Write every site directory and region.toml. Return the manifest with addresses and keys."""
    validate_manifest(manifest)
    if deployment.base_port + 2 * len(manifest.sites) > 65536:
        raise InputError(
            f"base port {deployment.base_port} is too high for {len(manifest.sites)} sites "
            "with 2 ports each"
        )
    site_directories = [directory / SITES_DIRECTORY / site_id for site_id in manifest.sites]
    plans = [
        _plan_site(manifest, deployment, key, index) for index, key in enumerate(manifest.sites)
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


def _plan_site(
    manifest: Manifest, deployment: Deployment, site_id: str, index: int
) -> tuple[SiteSettings, SiteCard]:
    host = deployment.hosts[index % len(deployment.hosts)]
    listen_host = _get_listen_host(host)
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
        detectors=detectors,
        coordinates=coordinates,
    )
    return settings, card


def _get_listen_host(host: str) -> str:
    """A host's own name often resolves to loopback there, so a named host binds all addresses."""
    try:
        return str(ipaddress.ip_address(host))
    except ValueError:
        return "127.0.0.1" if host == "localhost" else "0.0.0.0"

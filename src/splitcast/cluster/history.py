"""Initial readings for the sites of a region directory. A site receives only its own."""

import time
from collections.abc import Generator, Sequence
from contextlib import closing
from itertools import repeat
from pathlib import Path

from splitcast.admin.document_editing import ReadingWriter, can_write_directly
from splitcast.cluster.workers import create_worker_pool
from splitcast.errors import InputError
from splitcast.region.manifest import Manifest
from splitcast.region.membership import get_detector_owners
from splitcast.schema.readings import ReadingBlock, select_detectors
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.simulation.traffic import generate_site_readings
from splitcast.storage.common.lock import is_site_running, lock_site_directory
from splitcast.storage.common.mounts import require_mounted_state
from splitcast.storage.readings.changes import create_change_id
from splitcast.storage.readings.chunks import split_block
from splitcast.storage.readings.operations import ImportReadings
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.readings.store_format import require_current_format


def find_unknown_detectors(manifest: Manifest, block: ReadingBlock) -> list[str]:
    """Return the detectors of `block` that no site owns; raise if `block` is of no use."""
    if manifest.parameters.target not in block.values:
        raise InputError(
            f"the readings have {', '.join(block.values)} but no {manifest.parameters.target}; "
            "select the quantity to forecast with --target"
        )
    unknown_ids = sorted(set(block.detector_ids) - get_detector_owners(manifest).keys())
    if len(unknown_ids) == len(block.detector_ids):
        raise InputError(f"no detector of the readings is in the topology: {unknown_ids[:5]}")
    return unknown_ids


def import_site_history(site_directory: Path, block: ReadingBlock) -> None:
    configuration = load_site_configuration(site_directory)
    own_ids = set(configuration.manifest.sites[configuration.site_id].detectors)
    own_block = select_detectors(block, own_ids)
    interval_s = configuration.manifest.parameters.interval_s
    require_mounted_state(configuration.state_directory)
    with closing(ReadingStore(configuration.state_directory, interval_s)) as store:
        configuration.record_parameters()
        store.write_block(own_block, imported=True)


def generate_site_history(site_directory: Path, end_time: int | None = None) -> None:
    """Fill the gaps of the training window up to `end_time`, or now, with synthetic readings."""
    configuration = load_site_configuration(site_directory)
    parameters = configuration.manifest.parameters
    if not parameters.synthetic:
        raise InputError(
            f"{site_directory} is not part of a region created with --sites; "
            "synthetic history would overwrite real readings"
        )
    if not can_write_directly(site_directory):
        raise InputError(
            f"the replicas of {site_directory} have started, and would no longer have the same "
            "readings; generate the history before their first start"
        )
    end = (end_time or int(time.time())) // parameters.interval_s * parameters.interval_s
    start = end - parameters.history_days * 86_400
    block = generate_site_readings(configuration.manifest, configuration.site_id, start, end)
    with closing(ReadingStore(configuration.state_directory, parameters.interval_s)) as store:
        if not (store.get_version() or is_site_running(site_directory)):
            with lock_site_directory(site_directory):
                store.write_block(block, imported=False)
            return
        if is_site_running(site_directory):
            require_current_format(store)
        change_id, writer = create_change_id(), ReadingWriter(site_directory, store)
        for part in split_block(block, store.get_transaction_span_s(len(block.detector_ids))):
            operation = ImportReadings(
                time=time.time(),
                change_id=change_id,
                description="region generate-history",
                block=part,
                imported=False,
                overwrite=False,
            )
            writer.apply_operation(operation)


def generate_histories(
    site_directories: Sequence[Path], end_time: int | None = None
) -> Generator[None, None, None]:
    """Run generate_site_history on all usable cores, yielding once per completed site."""
    with create_worker_pool(len(site_directories)) as executor:
        yield from executor.map(generate_site_history, site_directories, repeat(end_time))

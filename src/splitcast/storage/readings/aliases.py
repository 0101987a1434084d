"""The former ids of stored detectors, including those that the manifest no longer lists."""

from collections.abc import Iterable, Iterator

from splitcast.region.detector_ids import build_aliases
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.store import ReadingStore


def find_stored_aliases(
    configuration: SiteConfiguration, blocks: Iterable[ReadingBlock]
) -> dict[str, str]:
    """Extend `detector_aliases` to the qualified ids of `blocks`, if the site has any aliases.

    Only a write renames a chunk's columns, so a retired detector is stored under both ids.
    """
    if not configuration.detector_aliases:
        return {}
    stored_ids: set[str] = set()
    for block in blocks:
        stored_ids.update(block.detector_ids)
    return extend_aliases(configuration, stored_ids)


def extend_aliases(configuration: SiteConfiguration, stored_ids: Iterable[str]) -> dict[str, str]:
    """Return the configuration's aliases, and those of the retired detectors in `stored_ids`."""
    site_id = configuration.site_id
    own_ids = configuration.manifest.sites[site_id].detectors
    qualified_ids = (key for key in stored_ids if key.startswith(f"{site_id}/"))
    return configuration.detector_aliases | build_aliases({*own_ids, *qualified_ids}, site_id)


def read_merged_layers(store: ReadingStore, backup: ReadingStore) -> Iterator[ReadingBlock]:
    """Yield the layers that a restore merges: those of both stores in the chunks of `backup`."""
    with backup.open_records() as records:
        indexes = records.list_chunk_indexes()
    for index in indexes:
        for source in (store, backup):
            with source.open_records() as records:
                layers = records.read_layers(index, records.read_chunk(index))
            yield from (layer.content.get_block() for layer in layers)

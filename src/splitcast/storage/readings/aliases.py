"""The former ids of stored detectors, including those that the manifest no longer lists."""

from collections.abc import Iterable

from splitcast.region.detector_ids import build_aliases
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.site_configuration import SiteConfiguration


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


def find_restored_aliases(
    configuration: SiteConfiguration, blocks: Iterable[ReadingBlock]
) -> dict[str, str]:
    """Like `find_stored_aliases`, but a backup may have ids that the site has yet to qualify."""
    if configuration.detector_aliases:
        return find_stored_aliases(configuration, blocks)
    prefix = f"{configuration.site_id}/"
    stored_ids = {key for block in blocks for key in block.detector_ids if key.startswith(prefix)}
    own_ids = configuration.manifest.sites[configuration.site_id].detectors
    return {key: key.removeprefix(prefix) for key in sorted(stored_ids.difference(own_ids))}


def extend_aliases(configuration: SiteConfiguration, stored_ids: Iterable[str]) -> dict[str, str]:
    """Return the configuration's aliases, and those of the retired detectors in `stored_ids`."""
    site_id = configuration.site_id
    own_ids = configuration.manifest.sites[site_id].detectors
    qualified_ids = (key for key in stored_ids if key.startswith(f"{site_id}/"))
    return configuration.detector_aliases | build_aliases({*own_ids, *qualified_ids}, site_id)

"""QC9: `site join` replaces the region's manifest by one site's excerpt, through a symbolic link.

--control gives the site a copy of the manifest instead.
"""

import shutil
import tomllib

from support import IS_CONTROL, create_region, run_script


def check_manifest(directory):
    manifest, (site, *_) = create_region(directory, 4)
    (path := site.directory / "region.toml").unlink()
    if IS_CONTROL:
        shutil.copy(manifest, path)
    else:
        path.symlink_to(manifest)
    site.run_command("join", manifest, "--yes")
    site_ids = list(tomllib.loads(manifest.read_text())["sites"])
    return len(site_ids) != 4, f"of the sites a to d, the region's manifest has {site_ids}"


run_script(check_manifest)

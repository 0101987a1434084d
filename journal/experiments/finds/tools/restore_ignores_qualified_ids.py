"""QC5: a backup with qualified ids replaces the corrections of a site whose ids are not qualified.

The site's directory is an image from before `--qualify-ids`. --control qualifies its ids again
before the restore instead of after it.
"""

import shutil

from support import (
    IS_CONTROL,
    build_readings,
    create_region,
    format_time,
    get_current_minute,
    run_command,
    run_script,
)


def check_corrections(directory):
    manifest, (site,) = create_region(directory, 1, 3)
    start = (get_current_minute() - 3600) // 1920 * 1920  # only a write renames a chunk of 1,920 s

    def qualify_ids():
        site.update_detectors(site.detector_ids, "--qualify-ids")
        run_command("region", "add", manifest, site.directory / "card.toml")
        site.run_command("join", manifest, "--yes")

    site.import_readings(build_readings(site.detector_ids, start, start + 360))
    shutil.copytree(site.directory, directory / "image")
    qualify_ids()
    site.import_readings(build_readings(site.detector_ids, start + 360, start + 420))
    backup = site.create_backup()
    shutil.rmtree(site.directory)
    (directory / "image").rename(site.directory)

    site.import_readings({(start, "a0"): 77}, "--overwrite")
    span = "--start", format_time(start + 60), "--end", format_time(start + 120)
    site.run_command("delete", *span, "--yes")
    if IS_CONTROL:
        qualify_ids()
    result = site.run_command("restore", backup, check=False)
    qualify_ids()
    readings = site.export_readings()
    actual = [readings.get((start + offset_s, "a/a0")) for offset_s in (0, 60)]
    return actual != [77, None], (
        f"the restore exits with {result.returncode}; the corrected and the deleted reading are "
        f"{actual}, expected [77, None]"
    )


run_script(check_corrections)

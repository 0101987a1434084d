"""QC8: after a rollback and a restore, a repeated correction gets 200 and is not stored.

--control repeats it without the restore.
"""

import shutil

from support import IS_CONTROL, build_readings, create_region, get_current_minute, run_script


def check_repetition(directory):
    _, (site,) = create_region(directory, 1, 3)
    start, state = get_current_minute() - 600, site.directory / "state"
    site.import_readings(build_readings(site.detector_ids, start - 7200, start))
    site.start()
    site.post_readings({(start, "a0"): 10})
    site.stop()
    shutil.copytree(state, directory / "image")
    site.start()

    def post_correction():
        return site.post_readings({(start, "a0"): 77}, key="5f0c1c0e-correction")

    post_correction()
    backup = site.create_backup()
    site.stop()
    shutil.rmtree(state)
    (directory / "image").rename(state)
    site.start()
    if not IS_CONTROL:
        site.run_command("restore", backup, "--readings-only", check=False)
    is_superseded = post_correction()["superseded"]  # as the remedy of readings_lost says
    flow = site.export_readings()[start, "a0"]
    return flow != 77, (
        f"the repeated post of 77 gets 200 with superseded={is_superseded}; the store has {flow}"
    )


run_script(check_repetition)

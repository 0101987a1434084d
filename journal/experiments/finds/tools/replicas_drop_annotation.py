"""QC4: of two closures with one id, as from a copied entry, replicas keep only the last.

--control gives them different ids.
"""

import time

from support import (
    IS_CONTROL,
    build_readings,
    create_region,
    format_time,
    get_current_minute,
    run_script,
)


def check_closures(directory):
    _, (site,) = create_region(directory)
    now = get_current_minute()
    site.import_readings(build_readings(site.detector_ids, now - 7200, now))
    entries = (
        f'[[annotations]]\nid = "works{detector_id * IS_CONTROL}"\nkind = "closure"\n'
        f'detectors = ["{detector_id}"]\nstart = "{format_time(now)}"\n'
        f'end = "{format_time(now + 9000)}"\n'
        for detector_id in ("a1", "a8")
    )
    (path := directory / "annotations.toml").write_text("".join(entries))
    if (result := site.run_command("apply", path, "--overwrite", check=False)).returncode:
        return False, f"the annotations are refused: {result.stderr}"

    def read_forecasts():
        time.sleep(4)
        forecasts = site.wait_for_forecast()["forecasts"]
        return [forecasts[key][0] for key in ("a1", "a8")]

    site.start()
    before = read_forecasts()
    site.add_replica(2)
    after = read_forecasts()
    return after != before, f"the closed roads have {before}, and {after} after `replica add`"


run_script(check_closures)

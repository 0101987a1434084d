"""QC6: a detector that is retired by mistake and listed again loses its lasting fault's mask.

--control retires another detector.
"""

import time

from support import (
    DAY_S,
    IS_CONTROL,
    SetupError,
    build_readings,
    create_region,
    get_current_minute,
    run_script,
    wait_until,
)


def check_mask(directory):
    _, (site,) = create_region(directory, 1, 8, ("--history-days", 14, "--replay"))
    all_ids, now = site.detector_ids, get_current_minute()

    def import_days(start_day, end_day):
        readings = build_readings(all_ids, now + start_day * DAY_S, now + end_day * DAY_S)
        for timestamp, detector_id in readings:
            if detector_id == "a5" and timestamp >= now - 17 * DAY_S:
                readings[timestamp, detector_id] *= 60  # vehicles per hour
        site.import_readings(readings, "--flow-unit", "veh/interval")

    def read_forecast():
        wait_until(lambda: "a5" in (site.get_forecast() or {}).get("forecasts", ()))
        time.sleep(4)
        body = site.get_forecast()
        flags = [flag for flag, ids in body["detector_flags"].items() if "a5" in ids]
        return flags, body["forecasts"]["a5"][0]

    import_days(-25, -10)
    site.start()
    wait_until((site.directory / "state/screening.msgpack").exists, 60, "the screening file")
    site.stop()
    import_days(-10, 0)
    site.start()
    if "implausible" not in (before := read_forecast())[0]:
        raise SetupError(f"the fault is not masked before the update: {before}")
    retired_id = "a2" if IS_CONTROL else "a5"
    site.update_detectors(key for key in all_ids if key != retired_id)
    wait_until(lambda: retired_id not in site.wait_for_forecast()["forecasts"])
    site.update_detectors(all_ids)
    after = read_forecast()
    return not after[0], f"flags and forecast at a true flow under 50: {before}, then {after}"


run_script(check_mask)

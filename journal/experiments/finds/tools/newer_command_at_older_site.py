"""QC1: commands succeed at a running site of 0.6.0 that cannot read the files that they write.

A closure is then not served, and a revoked token keeps working. --control restarts the site first.
"""

import time

from support import (
    IS_CONTROL,
    build_readings,
    create_region,
    extract_release,
    format_time,
    get_current_minute,
    run_script,
)


def check_commands(directory):
    _, (site,) = create_region(directory, program=extract_release(directory, "0.6.0"))
    now = get_current_minute()
    site.import_readings(build_readings(site.detector_ids, now - 7200, now))
    token = site.run_command("add-token", "partner").stdout.strip()
    site.start()
    site.program = "splitcast"  # installed over the running site
    if IS_CONTROL:
        site.stop()
        site.start()
    end = format_time(now + 9000)
    plan = site.run_command("plan", "closure", "--detectors", "a3", "--end", end, check=False)
    site.run_command("add-token", "prometheus", "--monitoring-only", check=False)
    revocation = site.run_command("revoke-token", "partner", check=False)
    time.sleep(5)
    flow = site.get_forecast()["forecasts"]["a3"][0]
    status, _ = site.send_request("/v1/forecast", token=token)
    has_bug = (plan.returncode == 0 and flow != 0) or (revocation.returncode == 0 and status != 401)
    return has_bug, (
        f"`site plan` exits with {plan.returncode}, and the closed road has {flow}; "
        f"`site revoke-token` exits with {revocation.returncode}, and the token gets {status}"
    )


run_script(check_commands)

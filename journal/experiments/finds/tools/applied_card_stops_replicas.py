"""QC3: `site apply` accepts a card that lists a new detector twice, and every worker then fails.

After a restart no replica runs, so no command can correct the card. --control lists it once.
"""

import time

from support import (
    IS_CONTROL,
    build_readings,
    create_region,
    encode_csv,
    get_current_minute,
    run_script,
)


def check_replicas(directory):
    _, (site,) = create_region(directory)
    now = get_current_minute()
    site.import_readings(build_readings(site.detector_ids, now - 7200, now))
    site.start()
    replicas = [site, site.add_replica(2), site.add_replica(3)]
    card = site.run_command("settings", "card.toml").stdout
    (original := directory / "original.toml").write_text(card)
    added = '"new"' if IS_CONTROL else '"new", "new"'
    (edited := directory / "edited.toml").write_text(card.replace('"a11"', f'"a11", {added}'))
    if (result := site.run_command("apply", edited, check=False)).returncode:
        return False, f"the card is refused: {result.stderr}"
    time.sleep(8)
    status, _ = site.send_request("/v1/readings", "write", encode_csv({(now, "a0"): 20}))
    for replica in replicas:
        replica.stop()
    for replica in replicas:
        replica.start(wait=False)
    time.sleep(15)
    exit_statuses = [replica.process.poll() for replica in replicas]
    repair = site.run_command("apply", original, "--overwrite", check=False)
    return status != 200 or bool(repair.returncode), (
        f"a post gets {status}; after a restart the replicas' exit statuses are {exit_statuses}; "
        f"applying the former card prints {(repair.stdout + repair.stderr)!r}"
    )


run_script(check_replicas)

"""The gradients that a hub applies and the share of its byte budget that it uses.

Usage, from the repository root: python -m journal.experiments.budget_use
"""

import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from splitcast.region.site_configuration import read_settings, write_settings
from tests.support.cluster import create_region, run_cluster, wait_until

for degree, period_s, budget in ((30, 0.5, 50_000), (24, 2, 50_000), (6, 2, 5000)):
    with tempfile.TemporaryDirectory() as name:
        directory, site_ids = Path(name), [f"s{index:02d}" for index in range(degree + 1)]
        detectors = "".join(f"{site_id}d,{site_id}\n" for site_id in site_ids)
        (directory / "detectors.csv").write_text(f"detector_id,site_id\n{detectors}")
        links = "".join(f"s00d,{site_id}d\n" for site_id in site_ids[1:])
        (directory / "links.csv").write_text(f"from_detector,to_detector\n{links}")
        region = create_region(directory, "--topology", directory, "--step-period", period_s)
        hub = region / "sites/s00"
        write_settings(hub, replace(read_settings(hub), peer_budget_bytes_per_s=budget))
        with run_cluster(directory) as cluster:
            wait_until(lambda cluster=cluster: cluster.get_forecast("s00").get("neighbor_steps"))
            time.sleep(12)
            before = cluster.get_status("s00")
            time.sleep(20)
            after = cluster.get_status("s00")
    gradients, sent_bytes, steps = (
        after[key] - before[key] for key in ("gradients_applied", "peer_bytes_sent", "step")
    )
    print(
        f"degree {degree}, period {period_s} s, {budget} B/s: {gradients / steps / degree:.0%} of "
        f"the gradients at {sent_bytes / steps / period_s / budget:.0%} of the budget"
    )

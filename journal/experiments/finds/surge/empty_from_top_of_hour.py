"""QO3: A site whose feed has a few detectors must send no less than one whose feed is down.

In a replay, 6 of a site's 11 detectors are silent from minute 50 to minute 9 of the next hour. Its
neighbor must keep using it. In the control, all 11 are silent for that time, which is worse.
"""

import time

import numpy as np
import support

DETECTOR_IDS = {"small": [f"a{x:02}" for x in range(11)], "town": [f"b{x:02}" for x in range(30)]}


def generate_flows(timestamps, count, generator):
    means = 30 + 10 * np.sin(np.asarray(timestamps) / 86400 * 2 * np.pi)
    return generator.poisson(means[:, None] * np.ones(count)).astype(np.float32)


def check_modes():
    (topology := support.DIRECTORY / "topology").mkdir()
    rows = [f"{key},{site_id}\n" for site_id, keys in DETECTOR_IDS.items() for key in keys]
    (topology / "detectors.csv").write_text("detector_id,site_id\n" + "".join(rows))
    all_ids = [*DETECTOR_IDS["small"], *DETECTOR_IDS["town"]]
    rows = [f"{all_ids[x - 1]},{all_ids[x]}\n" for x in range(1, len(all_ids))]
    (topology / "links.csv").write_text("from_detector,to_detector\n" + "".join(rows))
    sites = support.create_region("--topology", topology, "--time-zone", "UTC", "--replay")
    generator, hour = np.random.default_rng(0), int(time.time()) // 3600 * 3600 - 7200
    timestamps, path = np.arange(hour - 15 * 86400, hour - 900, 60), support.DIRECTORY / "past.npz"
    for site, keys in zip(sites, DETECTOR_IDS.values(), strict=True):
        flows = generate_flows(timestamps, len(keys), generator)
        np.savez(path, timestamps=timestamps, detector_ids=np.array(keys), flow=flows)
        support.run_command("site", "import", site.directory, path)
        site.start_process()
    support.wait_until(lambda: sites[1].get_json("/v1/forecast")["mode"] == "joint")
    silent_ids, unused_minutes = DETECTOR_IDS["small"][:: 1 if support.IS_CONTROL else 2], []
    for minute in range(-15, 14):
        timestamp = hour + 60 * minute
        for site, keys in zip(sites, DETECTOR_IDS.values(), strict=True):
            [flows] = generate_flows([timestamp], len(keys), generator)
            rows = [
                f"{timestamp},{key},{flow:g}\n"
                for key, flow in zip(keys, flows, strict=True)
                if not (key in silent_ids and -10 <= minute < 9)
            ]
            body = "timestamp,detector_id,flow\n" + "".join(rows)
            site.send_request("/v1/readings?source_interval=60", body)
        time.sleep(1.3)
        if sites[1].get_json("/v1/status")["neighbors"]["small"]["is_empty"]:
            unused_minutes.append(minute + 1)
    return bool(unused_minutes), f"the embedding was empty at the minutes {unused_minutes}"


support.run_script(check_modes)

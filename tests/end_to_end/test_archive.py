from tests.support.cluster import create_region, get_json, run_cluster, wait_until


def test_origins_between_two_steps_are_archived(tmp_path):
    options = "--interval", 10, "--step-period", 20, "--history-days", 1
    with run_cluster(create_region(tmp_path, *options, site_count=1)) as cluster:
        (site,) = cluster.sites.values()

        def has_two_origins_of_one_step():
            steps = [entry["step"] for entry in get_json(site, "/v1/archive").get("entries", ())]
            return len(steps) > len(set(steps))

        wait_until(has_two_origins_of_one_step, 120)

"""Each replica's forecast archive, through a failover and the replacement of a disk."""

import shutil
import signal
from pathlib import Path

from splitcast.ingest.samples.timestamps import format_timestamp
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    run_cluster,
    start_command,
    wait_until,
)
from tests.support.replicas import list_replicas, post_reading, wait_for_roles
from verification.signals import signal_site


def test_archive_names_the_periods_that_a_replica_missed(tmp_path):
    directory = create_two_site_region(tmp_path, "--site-replicas", "a", 3, "--replay", age_s=3600)
    with run_cluster(directory, "--no-restart") as cluster:
        trainer, followers = wait_for_roles(list_replicas(cluster, "a"))
        start = origin = get_json(trainer, "/v1/status")["origin"] + 60

        def get_archive(replica):
            return get_json(replica, f"/v1/archive?start={start}")

        def advance_origin(replicas):
            """Post a reading, and return its origin once every replica has archived that."""
            nonlocal origin
            wait_until(lambda: post_reading(replicas[0], origin - 60, 20).status == 200)
            text, origin = format_timestamp(origin), origin + 60
            for replica in replicas:
                wait_until(
                    lambda replica=replica: any(
                        entry["origin"] == text for entry in get_archive(replica).get("entries", [])
                    )
                )
            return text

        origins = [advance_origin([trainer, *followers]) for _ in range(2)]
        signal_site(trainer.pid, signal.SIGKILL)
        origins += [advance_origin(followers) for _ in range(3)]
        with start_command("site", "run", trainer.directory):
            wait_for_roles([trainer, *followers])
            wait_until(lambda: get_archive(trainer).get("entries", [])[2:])
            origins.append(advance_origin([trainer, *followers]))
            assert get_archive(trainer)["missing_periods"] == [[origins[2], origins[4]]]

            replaced, survivor = followers
            signal_site(replaced.pid, signal.SIGKILL)
            origins += [advance_origin([trainer, survivor]) for _ in range(2)]
            shutil.rmtree(Path(replaced.directory) / "state")
            with start_command("site", "run", replaced.directory):
                wait_until(lambda: get_archive(replaced).get("entries"))
                origins.append(advance_origin([trainer, *followers]))
                assert get_archive(replaced)["missing_periods"] == [[origins[0], origins[7]]]

            archive = get_archive(survivor)
            assert [entry["origin"] for entry in archive["entries"]] == origins
            assert archive["missing_periods"] == []
            steps = [entry["step"] for entry in archive["entries"]]
            assert steps == sorted(steps)

from msgspec.structs import replace

from splitcast.region.manifest_file import read_manifest, write_manifest
from tests.support.cluster import run_command
from tests.support.replicas import run_site, wait_for_roles


def test_no_replica_joins_an_older_manifest(tmp_path):
    with run_site(tmp_path, 3) as site:
        trainer, (follower, outdated) = wait_for_roles(site.replicas)
        site.kill_replicas(outdated)  # its own copy of the manifest stays at the older revision
        older_path, newer_path = tmp_path / "region.toml", tmp_path / "newer.toml"
        manifest = read_manifest(older_path)
        write_manifest(newer_path, replace(manifest, revision=manifest.revision + 1))
        run_command("site", "join", trainer.directory, newer_path, "--yes")
        for replica in (outdated, follower, trainer):
            result = run_command(
                "site", "join", replica.directory, older_path, "--yes", check=False
            )
            assert result.returncode == 1
            assert f"has joined revision {manifest.revision + 1}" in result.stderr

import json
import signal

from tests.support.cluster import run_cluster, run_command, wait_until
from tests.support.readings import create_sites


def test_health_shows_outdated_manifests_and_a_dead_site_to_a_read_token(tmp_path):
    sites = create_sites(tmp_path)
    manifest = tmp_path / "region/region.toml"

    def get_health(*options):
        result = run_command("region", "health", manifest, "--json", *options, check=False)
        return {site["site_id"]: site for site in json.loads(result.stdout)["sites"]}

    with run_cluster(tmp_path / "region", "--no-restart") as cluster:
        wait_until(lambda: all(site["heard_by"] for site in get_health().values()))
        run_command("region", "unlink", manifest, "a", "b")
        run_command("site", "join", sites / "north", manifest)
        wait_until(lambda: cluster.get_status("north")["manifest_revision"] == 1)
        health = get_health()
        assert [(site["manifest_revision"], site["needs_join"]) for site in health.values()] == [
            (1, False),
            (0, True),
        ]

        north = cluster.sites["north"]
        (tmp_path / "sites.csv").write_text(
            f"site_id,url,read_token\nnorth,{north.url},{north.read_token}\n"
        )
        cluster.send_signal("south", signal.SIGKILL)
        wait_until(
            lambda: get_health("--sites", tmp_path / "sites.csv")["south"]["state"] == "unreachable"
        )
        result = run_command("region", "health", tmp_path / "region", check=False)
        assert result.returncode == 1 and "Manifest revision 1: " in result.stdout
        assert "1 unreachable" in result.stdout

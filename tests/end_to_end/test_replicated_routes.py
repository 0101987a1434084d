from pathlib import Path

from msgspec.structs import replace

from splitcast.admin.document_editing import edit_site
from splitcast.region.manifest_file import read_manifest, write_manifest
from tests.support.cluster import get_json, run_command, send_request, wait_until
from tests.support.replicas import run_site, stop_replicas, wait_for_roles


def test_no_replica_serves_replaced_routes(tmp_path):
    def set_speed_unit(files):
        manifest = read_manifest(files / "region.toml")
        parameters = replace(manifest.parameters, speed_unit="km/h")
        write_manifest(files / "region.toml", replace(manifest, parameters=parameters))

    def load_route(replica, length_m):
        (path := tmp_path / "routes.csv").write_text(
            f"route_id,detector_id,length_m\nr,a0,{length_m}\n"
        )
        run_command("site", "routes", replica.directory, path)

    def get_length(replica):
        return get_json(replica, "/v1/routes/r").get("length_m")

    with run_site(tmp_path, 3) as site:
        trainer, (failing, other) = wait_for_roles(site.replicas)
        edit_site(Path(trainer.directory), set_speed_unit)
        load_route(trainer, 500)
        wait_until(lambda: get_length(failing) == 500)
        (blocking_path := Path(failing.directory) / ".shared/identity-next.pem").mkdir()
        load_route(trainer, 2000)
        wait_until(lambda: get_length(other) == 2000)
        wait_until(lambda: send_request(failing, "/v1/routes").status == 503, 20)
        blocking_path.rmdir()
        wait_until(lambda: get_length(failing) == 2000)

        stop_replicas(site, other)
        load_route(other, 3000)
        wait_until(lambda: get_length(failing) == 3000)

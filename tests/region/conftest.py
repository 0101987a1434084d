import pytest

from splitcast.region.parameters import create_parameters
from splitcast.region.topology import build_manifest, read_topology


@pytest.fixture
def topology_directory(tmp_path):
    """Sites a, b and c along one road."""
    (tmp_path / "detectors.csv").write_text(
        "detector_id,site_id,latitude,longitude\na1,a,52.1,4.5\na2,a,,\nb1,b,,\nc1,c,52.3,4.7\n"
    )
    (tmp_path / "links.csv").write_text(
        "from_detector,to_detector,distance_m\na1,a2,400\na2,b1,\nb1,c1,650.5\n"
    )
    return tmp_path


@pytest.fixture
def manifest(topology_directory):
    return build_manifest(read_topology(topology_directory), create_parameters(seed=1))

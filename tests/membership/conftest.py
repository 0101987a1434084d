import pytest

from tests.membership.support import Region, refresh_sites


@pytest.fixture
def chain(tmp_path, monkeypatch):
    """Sites a, b and c form a chain, have a policy, and have the newest revision."""
    monkeypatch.chdir(tmp_path)
    with Region() as region:
        for site_id in "abc":
            region.enroll_site(site_id)
        refresh_sites("abc")
        yield region

import pytest

from splitcast.errors import InputError
from splitcast.region.parameters import list_public_holidays


def test_subdivision_adds_its_own_holidays():
    national, bavarian = list_public_holidays("DE"), list_public_holidays("de-by")
    assert "2026-10-03" in national
    assert "2026-01-06" in set(bavarian) - set(national)
    assert "2026-08-08" in set(list_public_holidays("DE-Augsburg")) - set(bavarian)


def test_unknown_country_is_rejected():
    with pytest.raises(InputError, match="no public holidays are known for 'XX'"):
        list_public_holidays("XX")

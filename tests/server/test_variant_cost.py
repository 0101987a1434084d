"""The cost of a small request whose variant has no room in the cache."""

import cProfile

import numpy as np
import pytest

from tests.support.api import encode_request
from tests.support.forecasts import build_block_forecast


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="QD7: it builds a temporary layout")
def test_uncached_variant_needs_at_most_twice_the_calls(api, monkeypatch):
    monkeypatch.setattr("splitcast.server.forecast_encoding.MAX_CACHED_ENTRIES", 1)
    api.backend.forecast = build_block_forecast(np.random.default_rng(0), 500)
    detectors, client = ",".join(api.backend.forecast.detector_ids[:30]), api.connect()

    def count_calls(horizons):
        request = encode_request(f"/v1/forecast?horizons={horizons}&detectors={detectors}")
        client.send_request(request)
        profile = cProfile.Profile()

        async def call_in_loop(function):
            function()

        api.run_coroutine(call_in_loop(profile.enable))
        for _ in range(100):
            client.send_request(request)
        api.run_coroutine(call_in_loop(profile.disable))
        return sum(entry.callcount for entry in profile.getstats())

    cached_count, *_, uncached_count = map(count_calls, ("15", "30", "60", "15,30"))
    assert uncached_count <= 2 * cached_count

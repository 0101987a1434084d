# HS4: A few variants hang requests and streams at a hub

State: fixed

Found by the independent tester `serving`, a model. So did `overload`. Two DATEX II downloads never ended, 400 streams took 4.4 GB, and 84% of 1,000 small requests a second timed out.

**Cause.** Every request needed a layout of the whole site. A miss evicted a random one, also one that another request was waiting for.

**Fix.** A selection of up to 512 detectors that finds no room in the cache gets a temporary layout of only those detectors. Larger ones wait once for a renderer, in which variants take turns. See [the design](../many-variants.md).

**Cost.** A small request in an uncached variant takes 0.1 to 0.2 ms more than in a cached one, measured on a busy machine. A large one can get 503 after 5 s.

**Test.** tests/server/test_many_clients.py: the tests with `variant` in their names, and tests/server/test_forecast_encoding.py: `test_temporary_layout_gives_the_response_of_a_cached_one`. All four scripts fail before and pass after.

# PS20: An IPv6 entry in `no_proxy` stops every URL source

State: fixed

Found by the independent tester `public`, a model. The source failed with `InvalidURL`.

**Cause.** httpx turned each entry into a URL.

**Fix.** `system/proxies.py` reads `no_proxy` for sources, downloads and relays, and accepts addresses and ranges.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/sources/test_pages.py: `test_no_proxy_may_list_address_ranges`.

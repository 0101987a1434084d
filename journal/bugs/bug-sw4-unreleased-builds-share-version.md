# SW4: beside an unreleased build, an edge names the wrong cause

State: fixed

Found by the independent tester `serving-review`, a model. Beside 2ea76d5, a site reports `neighbor_manifest_mismatch` instead of another version.
Both serve local-only forecasts until both have upgraded.

**Cause.** The frame header grew, and the wire version stayed 4.

**Fix.** It is 5.

**Test.** `test_hello_of_the_format_with_a_shorter_header_names_its_version`.

The script still reports a bug: it also requires joint forecasts across two wire formats, which no upgrade offers.

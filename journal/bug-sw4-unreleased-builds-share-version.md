# SW4: beside an unreleased build, an edge names the wrong cause

State: open, not reached

Found by the independent tester `serving-review`, a model. Beside 2ea76d5, a site reports `neighbor_manifest_mismatch` instead of another version.
Both serve local-only forecasts until both have upgraded.

**Cause.** The frame header grew, and the wire version rises only once per release. No pair of releases is affected, so the version stays, and there is no test.

# SV42: after an interrupted restore, a site accepted an edit of a fixed parameter

State: fixed

A lead of the independent tester `commands`, a model. A remainder of SX7, shown only by its test.

**Cause.** The restore recorded the parameters after site.toml, with which the site can start.

**Fix.** It records them before the first configuration file.

**Test.** `test_interrupted_restore_leaves_no_site_without_recorded_parameters`.

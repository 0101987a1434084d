# SV13: an invalid sources.toml, detectors.toml or API key was neither ignored nor reported

State: fixed

Found by the independent tester `operations`, a model: posts got 400, with no problem in the status.

**Cause.** A reload validated only site.toml and region.toml.

**Fix.** It validates all of them, and keeps the last valid content for the requests that read those files.

**Test.** `test_invalid_file_is_reported_and_ignored`.

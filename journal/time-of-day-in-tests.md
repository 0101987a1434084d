# Tests that depend on the time of day

## Problem

`test_query_at_a_follower_has_what_it_has_only_just_applied` passed in every local run and failed in CI, which ran at 00:15 UTC.
Its assertion printed no values, so the first guess was a race between a follower's store and its history. Forty runs at 00:32 passed.

## Cause

Under `faketime -f +OFFSET`, it failed in six runs of six between 00:10 and 00:20, and passed at 00:00, 00:05 and 00:32. It posted eight equal
flows. Shortly after midnight, screening masks those as `stuck` (`/v1/detectors` shows the flag), so `/v1/actuals` returned the mean before them.
The product was right, and the test's data was not.

## Change

The posted flows now vary, and any five consecutive minutes still have the expected mean. The assertion is the same, and prints the answers.
It passes at 23:59, 00:10, 00:15, 00:20, 00:25 and 03:30.

## Finding others

`faketime -f +SECONDS pytest FILE` runs a test at another time of day. Use a positive offset, and do not set `FAKETIME_DONT_FAKE_MONOTONIC`,
with which `time.sleep` fails. It does not work for the whole suite: many tests failed under it, and the run had not ended after 26 minutes.

# FC3: History imported into a stopped site is never screened

State: fixed

Found by the independent tester `values`, a model. A detector stayed `null`, and another had a typical value of 1,129
for 150.

**Cause.** The snapshot was checked only on the days that it contained.

**Fix.** `restore_snapshot` gets the oldest reading's row, and screens again from there if that precedes the snapshot.
The random test also passed once with 150 seeds. Its readings fit into the window: beyond that, a site keeps the
carryover on purpose.

**Test.** tests/history/test_carryover.py: `test_site_with_a_random_past_equals_a_new_site_with_the_same_readings`.

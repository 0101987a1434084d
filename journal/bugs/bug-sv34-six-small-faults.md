# SV34: six smaller faults

State: fixed

Found by the independent tester `membership`, a model.

| Fault | Cause | Now | Test |
|---|---|---|---|
| `/readyz` showed problems without a token | It shared the forecast's error | A fixed message | `test_readiness_reveals_no_problem_without_a_token` |
| Neighbors with different `group_size` stayed `joint` | The layout digest lacked it | `layout_mismatch` | `test_group_size_is_part_of_the_layout` |
| One invalid site.toml stopped `cluster up` | The inventory needed all | That site is reported, and starts once repaired | `test_cluster_starts_the_valid_sites_and_the_other_once_it_is_repaired` |
| `min_interval_s` delayed `unavailable` | It applied to every event | That event is sent at once | `test_stream_reports_an_outage_within_its_minimum_interval` |
| A wrong token raised `UnavailableError` | A majority had to refuse | One refusal is raised at the timeout | `test_wrong_token_is_reported_while_the_other_replica_is_down` |
| `overwritten` tells a write token whether one guess was right | It counts only changed values | Open | `test_reply_does_not_confirm_a_guess`, expected to fail |

`overwritten` and `change_id` exist to tell a feed that it changed a stored value, and documented clients rely on that. No reply can say
that and hide it. A wrong guess replaces the value and raises `readings_overwritten`, so there is one guess per reading.

**In 0.7.0.** A write token's counts now say only whether a reading existed: `test_replies_to_a_write_token_do_not_depend_on_stored_values`.
That test replaces the expected failure. See [the design](../undo-by-request.md).

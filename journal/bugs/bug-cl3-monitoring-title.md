# CL3: speeds under `Speed Monitoring Data` are stored as flows

State: fixed

- **Found by** the independent tester `closing`, a model, which also proposed the fix. A developer read it, and nobody has attacked it.
- **Symptom.** It happened in a wide table, as in 0.5.0 (`title_exceptions.py`, which now passes).
- **Cause.** Since LA7's fix, `monitoring` made a compound like `Speed camera`.
- **Fix.** It does so only before `station`, `site` or `point`. IN23 has the other unknown words.
- **Test.** `test_monitoring_report_is_not_stored_as_flows`, seen to fail.

# CM15: `region generate-history` converts the store of a running 0.5.0

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** the site's posts then got 507 (OP4).
- **Cause:** it lacked the other commands' check, and that check took an empty store for a converted one.
- **Fix:** it makes the check. With an empty store, a command waits up to 20 s for a starting site to show its release.
- **Test:** `test_generated_history_converts_no_store_of_a_running_earlier_release` in tests/cli/test_changes.py.

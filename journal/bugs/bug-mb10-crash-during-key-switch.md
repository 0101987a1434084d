# MB10: A kill during the key switch locks the site out

State: fixed

Found by the independent tester `alliance`, a model (`alliance/crash_during_key_switch.py`).

**Cause.** The switch was marked as done before its first write, and a site refused a manifest with only its next key.

**Fix.** The switch stays due until its last write. The fix of MB7 also finishes one that 0.7.0 has left half done.

**Cost.** None.

**Test.** tests/membership/test_site_faults.py: `test_key_switch_finishes_after_a_crash_at_any_write`.

# PV2: a change of `group_size` is lost with the state

State: open

**Cause.** A site without a current ledger withholds the past only if the manifest may have had a revision. `group_size` is a setting, so changing it makes none.
A checkpoint of 0.6.0 has no ledger either. That release sent the new groups for past times after every change of `group_size`.

**Why it is open.** After a loss, nothing at the site shows the former value. The only safe rule withholds the past after every loss, which [the review](blocks-review.md) rejected for its cost.

**Test.** `test_lost_site_withholds_the_past_after_a_change_of_group_size` is expected to fail.

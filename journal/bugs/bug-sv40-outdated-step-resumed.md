# SV40: a restarted site served a step from before its downtime as the current one

State: fixed

Found by the simulator, with seed 6711, as a violation of P4. A regression of PR6's fix, in no release.

**Cause.** The site's clock had jumped ahead of every neighbor's record of it. After a crash of 10 s, its region clock continued from the
checkpoint, so the saved step's slot seemed to be current.

**Fix.** The saved step is resumed only if the wall clock agrees that less than one step period has passed.

**Test.** `test_restarted_site_that_was_ahead_of_its_neighbors_resumes_no_outdated_step`.

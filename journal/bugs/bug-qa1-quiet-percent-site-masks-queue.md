# QA1: A quiet occupancy site in percent masks a queue

State: fixed

Found by the independent tester `ledger`, a model, with `ledger/quiet_percent_site_masks_queue.py`. A queue at 30 to 45% was `implausible`, and the site forecast 0.7% and 85 km/h.

**Cause.** Screening guessed the unit from the usual levels, which were all under 1. It also compared a percentage with the fraction of a blocked loop.

**Fix.** It uses the region's unit, and guesses only if that is not percent. The guess also needs the median detector, since a single one in percent had changed it.

**Cost.** None.

**Test.** tests/history/test_occupancy.py: `test_queue_on_a_quiet_road_is_followed_whatever_the_unit_of_one_detector`.

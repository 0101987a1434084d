# SV3: the rules for low counts were off at a busy site

State: fixed

Found by the independent testers `core` and `values`, both models: the slot of a road with 1 vehicle per interval was sent at every origin.

**Cause.** The rules got the normalization levels, which have a floor of 2% of the site's mean, and give a dead detector that mean.
They also judged a group by its mean count, so one busy member uncovered two quiet ones.

**Fix.** The rules get the measured means, and judge each detector. A value needs 3 busy contributors or 12 of any kind, in each row.

**Cost.** A group with a quiet member and fewer than 3 busy ones now joins the merged group. The MAE on LUZERN stays 7.776 (one seed).

**Tests.** `test_quiet_group_of_a_busy_site_is_zero_on_the_wire` and `test_too_few_or_low_count_detectors_send_zeros`.

# QR2: A restored site publishes the backup's detectors

State: fixed

Found by the independent tester `record`, a model (`record/restored_card_retires_detector.py`). The manifest lost a detector that was added after the backup, with its links, and the feed's rows of it were rejected.

**Cause.** A restored card was only kept from being sent again. Any change of it published all of its fields: a move, a rotation, a new replica, an enrollment, or the switch to the backup's second key, which needs no command.

**Fix.** A restore marks the card's detectors as unconfirmed, and no card is signed in that state. Each verified file sets the mark anew by comparing the detectors, so an outdated mirror cannot clear it for good.
`site update --detectors` and a publication end it. `site enroll` polls first.

**The same mistake in `replica recover`.** It was a lead of the same tester. The survivor may lack a removal or a change of detectors, so it now gets a restored site's marks: no recipient and no card until its first poll.
The test is `test_recovered_replica_awaits_a_poll_like_a_restored_site` in tests/end_to_end/test_signed_membership.py.

**Cost.** A recovered replica has no neighbors while no URL answers, unless it joins a manifest's file. membership.toml has format 3. If the backup has a change of detectors that was never published, or the registrar is restored to an earlier list, the operator must repeat `site update --detectors`.

**Test.** tests/membership/test_site_faults.py: `test_restored_site_does_not_publish_its_former_detectors` and `test_restored_site_with_the_published_detectors_enrolls_with_a_new_key`.

# MB13: The registrar confirms a card and publishes another

State: fixed

Found by the independent tester `alliance`, a model (`alliance/reverted_card_is_lost.py`).

**Cause.** A card equal to the published one counted as a repetition, although the batch had another card of that site. The site never compared its card with the published one.

**Fix.** The registrar refuses it, so the command fails and the site repeats it. A site sends its card again whenever a new revision has another one.

**Cost.** With a registrar, a site reverts the maintainer's edit of its address.

**Test.** tests/membership/test_registrar_faults.py: `test_card_that_takes_back_a_waiting_one_is_not_confirmed`. tests/membership/test_site_faults.py: `test_site_sends_its_card_again_if_another_one_is_published`.

# RD6: another site's card and key are shared

State: fixed

Found by the independent tester `replica-followup`, a model. After a failover, neighbors refused the site.

Cause: The key was checked against the card, and the card against nothing.

Fix: An edited card must have the site's id.

Test: `tests/site/test_configuration_files.py::test_card_and_key_of_another_site_are_not_shared`.

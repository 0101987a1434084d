# TL10: the original directory revives a revoked token

State: fixed

Found by the independent tester `tools`, a model. A token that was added before the first start, and revoked later,
worked again after the first replica was copied anew.

Cause: A command before the first start counted as a hand edit without a history, which could not tell a deleted item
from a new one.

Fix: Such a command records its result as unedited. A hand edit without a history does not apply to an item that the
site has deleted.

Test: `tests/site/test_configuration_files.py::test_edit_from_before_the_first_start_does_not_revive_a_revoked_token`.

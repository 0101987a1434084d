# QP12: A secret follows a redirect that spells its space as a plus sign

State: fixed

Found by the independent tester `borders`, a model.

**Cause.** The URL was searched only after percent-decoding.

**Fix.** It is also searched after form-decoding.

**Cost.** None.

**Test.** tests/sources/test_unstored_inputs.py: `test_secret_is_found_in_each_spelling_of_its_space`.

# SV10: a replaced peer key still gave the operator token

State: fixed

Found by the independent tester `operations`, a model: a token computed from the old key read `/v1/actuals`.

**Cause.** A site from 0.3.0 derives that token from its key, and the rotation saved it.

**Fix.** `rotate-certificate --finish` replaces a token that follows from the old key, and says so. After a rotation by an
earlier release the old key is gone, so the operator must rotate the token.

**Test.** `test_key_rotation_replaces_an_operator_token_that_follows_from_the_key`.

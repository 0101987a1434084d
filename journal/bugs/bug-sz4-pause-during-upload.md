# SZ4: an abandoned post was stored if the pause began during its upload

State: fixed

Found by the independent tester `last-serving`, a model. A remainder of SY6.

**Cause.** The server asked about a pause only when it read the head.

**Fix.** It asks at the end of the body, about the whole time since the first byte. A pause of under 2 s can go unnoticed.

**Test.** `test_abandoned_post_whose_end_arrives_after_a_pause_is_not_stored`.

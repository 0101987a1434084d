# QT10: A slow reply of a padded table loses its last measured zero

State: fixed

Found by the independent tester `gaps`, a model, in the fix of PS28. It was a regression.

**Cause.** The age of the reply was subtracted from the time before the request.

**Fix.** It is subtracted from the time of its arrival.

**Cost.** None.

**Test.** tests/sources/test_padding.py: `test_slow_reply_is_judged_as_of_its_arrival`.

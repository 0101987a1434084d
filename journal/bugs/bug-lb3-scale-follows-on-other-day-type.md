# LB3: A wrong scale is followed on the first day of the other type

State: fixed

Found by the independent tester `last-b`, a model. A factor of 3.7 was followed and learned.

**Cause.** The attempt at FS6.

**Fix.** It was undone.

**Test.** None of its own. The strict expected failure of FS6 fails if that attempt returns.

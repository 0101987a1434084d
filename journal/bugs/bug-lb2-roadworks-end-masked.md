# LB2: The end of roadworks masks a site's true speeds

State: fixed

Found by the independent tester `last-b`, a model. They were masked for 1 to 62 hours.

**Cause.** The attempt at FS7.

**Fix.** It was undone.

**Test.** None of its own. The strict expected failure of FS7 fails if that attempt returns.

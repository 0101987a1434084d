# IN25: A negated or scaled statement in a title is misread

State: fixed, since a note sets no value (../notes-set-no-value.md)

**Found by** a developer, a model, in a review of `ingest/titles.py`. The settings `Times in UTC,false` and `Speeds in
mph,No` were applied. Under `Speeds in 0.1 km/h`, speeds were stored ten times too high.

**Cause.** A statement ended at its cell, whatever the next one held. A mention was compared without its factor.

**Fix.** A negative answer makes a statement a mention. A unit with a factor is not understood, as in a label. IT8 has
the forms that this missed.

**Test.** `tests/ingest/test_titles.py::test_mention_needs_its_option`

# PR9: blocked neighbors used up the blocker's byte budget

State: fixed

Found by the independent tester `promises`, a model: the other neighbors applied 42 of 164 gradients.

**Cause.** A site whose certificate was refused dialed every 0.5 s, and each attempt cost the blocker a TLS flight.

**Fix.** It dials every 4 s, as after any other refusal. An approval still connects at once, because the approving site dials.

**Test.** `test_site_whose_certificate_is_refused_dials_slowly`.

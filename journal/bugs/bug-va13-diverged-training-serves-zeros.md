# VA13: Training diverges at an accepted `learning_rate`, and zeros are served

State: fixed

Found by the independent tester `edges`, a model, with `edges/diverged_training_serves_zeros.py`. At 0.03 with one use per batch, 286 of 788 responses had a 0 on a busy road.

**Cause.** The limit had been tested with 8 uses per batch, which divide the rate by 8. Nothing compared the two members until labels had arrived.

**Fix.** One update has a rate of at most 0.004. Whatever the settings, the frozen member alone is served where the online one is 6 units away from it, and for the whole block if the mean distance is 1.5 units. A unit is about 15% of a detector's level.

**Cost.** No problem reports it. The neighbors still get the embeddings of a diverged encoder, which are bounded.

**Test.** tests/model/test_divergence.py.

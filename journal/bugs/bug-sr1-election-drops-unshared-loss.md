# SR1: an election drops a `readings_lost` that the trainer has just found

State: fixed

Found by a model, from a lead. It remained of RP32.

- **Symptom:** all replicas were rolled back, and served before their neighbor returned. The trainer then reported the loss, was killed a few
  steps later, and its successor reported nothing.
- **Cause:** the trainer committed its finding in the next maintenance pass, up to 10 s later. Its next step erased the neighbor's evidence.
- **Fix:** it commits a new finding before that step.
- **Test:** tests/end_to_end/test_replicated_loss.py, which failed without the fix.

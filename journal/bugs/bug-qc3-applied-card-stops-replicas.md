# QC3: `site apply` accepts a card with a repeated detector

State: open

Found by the independent tester `tools`, a model. Every worker failed, and after a restart no command could correct the card.

**Cause.** `_validate_document` does not call `validate_site`.

**Test.** tests/cli/test_command_sequences.py: `test_card_with_a_repeated_detector_is_not_applied`. The scripts are in [experiments/finds/tools](../experiments/finds/tools/FINDS.md).

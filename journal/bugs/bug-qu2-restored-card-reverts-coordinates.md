# QU2: A restored site publishes the backup's coordinates

State: fixed

Found by the independent tester `values`, a model (`values/restored_card_cases.py coordinates`), in the fix of [QR2](bug-qr2-restored-card-retires-detectors.md).

**Cause.** That fix compared only the ids of the detectors.

**Fix.** A restored card also counts as unconfirmed if the published file has other coordinates for one of its detectors.

**Cost.** If the maintainer has changed a coordinate by hand, a restored site's operator must run `site update --detectors` before the next change of the card.

**Test.** tests/membership/test_site_faults.py: `test_restored_site_does_not_publish_its_former_coordinates`.

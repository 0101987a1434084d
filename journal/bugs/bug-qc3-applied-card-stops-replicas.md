# QC3: `site apply` accepts a card that lists a detector twice

State: fixed

Found by the independent tester `tools`, a model. Every worker then died, and no replica could start (`tools/applied_card_stops_replicas.py`).

**Cause.** The command checked only the card's site id and certificate.

**Fix.** It validates the card as `site update` does, and refuses a repeated id.

**Cost.** None.

**Test.** tests/replica/test_documents.py: `test_document_with_which_no_site_starts_is_refused`.

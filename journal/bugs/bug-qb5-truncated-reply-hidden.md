# QB5: The ETag of a cut reply hides its rest

State: fixed

Found by the independent tester `connectors`, a model. 58 of 180 readings were stored.

**Cause.** A reply without framing that ends at a line looks whole.

**Fix.** Such a reply leaves no validator.

**Cost.** It is downloaded at each poll.

**Test.** tests/sources/test_pages.py: `test_reply_without_framing_leaves_no_validator_and_no_cache_may_answer`.

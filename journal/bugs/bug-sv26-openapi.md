# SV26: /openapi.json is invalid

State: fixed

- **Found by** the independent tester `clients`, a model.
- **Symptom.** Two operations had the id `<lambda>`, and `Idempotency-Key` was not described
  (`openapi_document_invalid.py`).
- **Cause.** The id is the handler's name.
- **Fix.** The handlers have names, and an endpoint can describe headers.
- **Test.** `tests/api/test_openapi.py::test_operation_ids_are_unique_and_the_key_header_is_described`

# NW13: openapi-python-client rejects the OpenAPI document

State: fixed

**Found by** a model, which tried to generate a client.

**Cause.** msgspec describes a tuple with `prefixItems` and `items: false`. That is valid OpenAPI 3.1, but the generator
accepts no boolean there. After that was removed, it warned of media types without a schema.

**Fix.** `items: false` is removed, since `maxItems` says the same. Text bodies are strings, and the multipart form has its two parts.

**Checked** with a generated client against a running site: 12 of the 15 operations, with a JSON and a multipart post, each
answered 200 and was parsed. The event stream and the two operations that change annotations were not called. The generator
still warns that it cannot send `text/csv` and `application/xml`.

**Test.** `tests/api/test_openapi.py::test_tuples_have_no_boolean_schema_that_client_generators_reject`.

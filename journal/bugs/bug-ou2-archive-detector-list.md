# OU2: /v1/archive returns other detectors if an id has a comma

State: fixed

- **Found by** the independent tester `outputs`, a model.
- **Symptom.** `detectors=K7%2C2,b` returned `K7`, `2` and `b`, unlike `/v1/forecast`.
- **Cause.** The list was split after it had been decoded.
- **Fix.** The archive uses the forecast's parser.
- **Test.** `tests/api/test_archive_endpoints.py::test_archive_selects_the_detectors_that_the_forecast_would`

# FC19: /v1/series dates forecasts wrongly

State: fixed

- **Found by** the independent tester `values`, a model.
- **Symptom.** At 600 s, the forecast of the interval that ends at +20 minutes was dated +15
  (`series_rows_misaligned.py`).
- **Cause.** The endpoint and the chart added the nominal horizon to the origin.
- **Fix.** Both use the ends of the labels, which `/v1/detectors` gives as `horizon_ends_s`.
- **Test.** `tests/api/test_archive_endpoints.py::test_series_dates_a_forecast_at_the_end_of_its_mean`

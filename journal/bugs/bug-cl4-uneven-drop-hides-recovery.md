# CL4: /v1/series hides the recovery from an uneven drop of the site

State: fixed

- **Found by** the independent tester `closing`, a model, which also proposed the fix. A developer read it, and nobody has attacked it.
- **Symptom.** Most detectors fell to 25% for longer than `history_days`, and one to 55%. Three days of its recovery were later masked.
- **Cause.** LA2's fix compared only that detector's peaks, but a shift of the site masks every detector.
- **Fix.** The temporary history is also distrusted if the peaks of half of its detectors differ.
- **Test.** `test_series_shows_the_recovery_from_an_uneven_drop`, seen to fail.

# CF6: End now ends a closure up to one interval ago

State: fixed

- **Found by** the independent tester `settings`, a model.
- **Symptom.** At 30-minute intervals, End now at 13:24 stored 13:00, so the closed interval counted as traffic. A closure since 13:01
  was "Planned" (`dashboard_end_now_backdates.py`).
- **Cause.** The dashboard took the origin for the present, also in a live region.
- **Fix.** There the present is the site's clock, from the `Date` header, for the list, End now and the form's default start.
  `/v1/detectors` says whether the region is a replay.
- **Test.** `test_present_of_a_live_region_is_the_clock_of_the_site`

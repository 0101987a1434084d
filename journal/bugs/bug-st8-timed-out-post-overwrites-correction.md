# ST8: a large post that timed out overwrites a correction

State: fixed

Found by the independent tester `clients`, a model.

- **Symptom:** After the client's timeout, the post's remaining operations replaced an acknowledged correction.
- **Cause:** Later posts waited only after the server's own timeout. The transfer timeout also ran during the job.
- **Fix:** A post has one stamp, and `PostWriter` places it below those of posts that arrived later. No transfer timeout runs during a job,
  so the script's slow upload now gets 200, which it calls a failed setup. Cost: at one server, posts with common cells commit one at a
  time.
- **Test:** `test_posts_take_effect_in_the_order_of_their_arrival` in tests/api/test_readings_endpoint.py.

The independent tester `store-changes`, a model, noted that the stamp of an attempt that fails but is stored stays unknown. After such a failure,
earlier posts that have not begun get 503: `test_earlier_post_does_not_follow_a_correction_whose_first_reply_was_an_error`.

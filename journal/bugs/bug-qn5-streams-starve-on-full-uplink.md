# QN5: On a saturated uplink, a replica's newer streams get no event

State: fixed

Found by the independent tester `flood`, a model, with `flood/streams_starve_on_full_uplink.py`. At 20 Mbit/s, 483 of 1,500 streams got no forecast in 30 s, while the first got 37. No release had the send window.

**Cause.** A pass skips the streams that it visits while the send window is full, and every pass began with the oldest stream. With a new forecast every half second, those used the whole window.

**Fix.** A stream that gets an event moves to the end of the order, as those with a rate limit already did.

**Cost.** Two dictionary operations for each event.

**Test.** tests/http/test_send_window.py: `test_stream_that_missed_an_event_precedes_those_that_got_it`. In the script, no stream now goes without a forecast, and every hundredth got 8 or 9.

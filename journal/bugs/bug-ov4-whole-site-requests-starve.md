# OV4: Under a flood, whole-site requests starve, and routes and gauges get 503

State: fixed

Found by the independent tester `overload`, a model. A CSV of 5,000 detectors got no answer in 20 s.

**Cause.** Rendering got 0.5 ms in each iteration, and the request waited again whenever a post had changed the blocks meanwhile. The list of routes and the gauges are computed on a thread, and discarded if the forecast has changed by the time that the loop writes them.

**Fix.** Rendering gets a share of the time, and a request waits only once: it then renders the few changed entries itself.

The list of routes and the gauges now have the forecast with which their computation began, and its tags, unless one of its neighbor inputs has expired (P4) or the site no longer serves.
That forecast was current after the request arrived, so no client can see a step go backward. Only an expiry repeats the computation, so a 503 now takes five computations that each outlast the inputs.
Computing the last attempt on the loop would always answer. It was rejected without a trial, because it would stop a hub's other requests, and a replica's leases, for as long as its gauges take.

**Cost.** A request can block the loop for as long as the entries that changed during its wait need. The routes and gauges can be as much older as their computation takes.

**Test.** tests/server/test_many_clients.py: `test_whole_site_is_answered_although_it_changes_in_every_iteration`. overload/whole_site_requests_starve.py fails before and passes after. The second part is tests/server/test_routes.py: `test_background_response_is_answered_while_the_forecast_keeps_changing`.
The same script with `/metrics/forecasts`, 10,000 detectors and a post every 0.15 s ran three times each, alternately, on a busy machine. Before, 2 of 30 scrapes failed, and the others took up to 2.0 s. After, none of 36 failed, and they took up to 0.56 s.

# OV4: Under a flood, whole-site requests starve, and routes and gauges get 503

State: partly fixed

Found by the independent tester `overload`, a model. A CSV of 5,000 detectors got no answer in 20 s.

**Cause.** Rendering got 0.5 ms in each iteration, and the request waited again whenever a post had changed the blocks meanwhile. The list of routes and the gauges are computed on a thread, and discarded if the forecast has changed by the time that the loop writes them.

**Fix.** Rendering gets a share of the time, and a request waits only once: it then renders the few changed entries itself. The list of routes and the gauges still get 503 after five attempts. Computing the last attempt on the loop would always answer, but would stop a hub's other requests for as long as its gauges take; that has not been tried.

**Cost.** A request can block the loop for as long as the entries that changed during its wait need.

**Test.** tests/server/test_many_clients.py: `test_whole_site_is_answered_although_it_changes_in_every_iteration`. overload/whole_site_requests_starve.py fails before and passes after. The open part is tests/server/test_routes.py: `test_background_response_is_answered_while_the_forecast_keeps_changing`.

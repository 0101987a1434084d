# MB3: A replaced site sends its past again with other pools

State: fixed

Found by the independent tester `edges`, a model (`edges/replaced_site_sends_second_pool.py`, `replay_loss_withholds_nothing.py`). The site sent a pool for 168 of 197 past times, and now does for none. In a replay region, a site that had lost its state withheld nothing.

**Cause.** The engine decided once, 2 s after its start, whether to withhold. In a replay region it did not know the region's origin by then.

**Fix.** Every neighbor's first Hello is compared with the last step that the site can have sent to it. That is none for a neighbor that never got a frame, and otherwise the step at the start since which that neighbor has not answered.
The checkpoint keeps the latter, so a restart in between hides nothing. On such evidence the engine discards the pools formed since, withholds up to the present, and drops its cached batches before it plans that edge's first frame.
In a replay region it also withholds up to the origin of that neighbor's first live embedding, and waits up to 4 steps for it before its own first step, which would make the neighbor forget the lost site's origin.
Sites keep the record of a removed neighbor, which may return under its id.

**Cost.** The checkpoint has format 5. A late answer rebuilds the model once, like a change of the manifest. A neighbor that lies can make a site withhold its past, once per start.

**Test.** tests/engine/test_late_answers.py.

**Limit.** A neighbor without a record gets new pools until one with a record answers. It has no earlier value, so only two colluding neighbors could subtract.

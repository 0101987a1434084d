# NW4: A rate in veh/h is stored as a count

State: fixed

**Found by** a model, with payloads in the shapes of two publishers. `VehicleFlowRate` of 1260 was stored as 1260 vehicles in a
minute, and so was an unlabeled `Débit` of 780.

**Cause.** A flow without a unit was always a count.

**Fix.** `ingest/flow_rates.py` refuses the input and names `--flow-unit` if the column's name has the word "rate", or if its
nonzero flows are all multiples of 3600 / period and the chance of that is under 1 in 10,000. That takes 3 flows at 60 s, 4 at
300 s and 7 at 900 s. The names `timestamp`, `detector_id` and `flow` together are exempt, since the API defines them. The test
runs after error codes are removed, because one 9999 would hide the pattern. A large file is tested in windows of 65,536 rows.

**Rejected options.** Converting the values is a guess, and wrong for the rare count with that pattern. A limit on plausible
counts misses every rate at night.

**Limits.** A request with fewer nonzero flows passes, and so does a rate that the publisher has smoothed or scaled. A feed of
counts without `flow_unit` has under 1 request in 10,000 refused by chance; a stuck detector that is alone in its input breaks that bound.

**Test.** `tests/ingest/test_flow_rates.py`.

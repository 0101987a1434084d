# PR5: a blocked neighbor was used for two more steps

State: fixed

Found by the independent tester `promises`, a model: a strict site stayed `joint` for 10 s at a step period of 5 s.

**Cause.** A block only closed the connection.

**Fix.** It also discards that neighbor's embeddings and gradients, and publishes a new forecast.

**Test.** `test_blocked_neighbor_leaves_the_forecast_at_once`.

# PR8: The origin of a replay region is neither saved nor replicated

State: fixed

Found by the independent tester `promises`, a model. Followers answered for an origin 37 minutes too old, and a restart
replaced an archived forecast.

**Cause.** Only the trainer's memory had the neighbors' origins.

**Fix.** The checkpoint, now of version 3, has them. A follower takes the origin from the served forecast.

**Test.** tests/engine/test_publisher.py: `test_replay_origin_of_a_neighbor_outlasts_a_restart`.

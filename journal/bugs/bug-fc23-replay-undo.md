# FC23: Undo does not restore the origin of a replay region

State: fixed

Found by the independent tester `known`, a model. All origins stayed 10.5 days ahead.

**Cause.** Each site kept the newest origin that it had heard, and sent it back.

**Fix.** A site keeps each neighbor's current origin with its distance from the reading, and discards it at 64 edges.
Frames grow by one byte. The existing test required that a neighbor could not lower its origin; it now requires that of
another neighbor.

**Test.** tests/engine/test_publisher.py: `test_replay_origin_returns_if_its_reading_is_removed_or_only_echoed`.

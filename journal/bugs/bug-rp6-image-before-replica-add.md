# RP6: an image from before a change of members splits the site

State: open, no fix is possible

Found by the independent tester `known`, a model. An image from before the first `replica add` ran as a site of its own,
and both halves confirmed posts. An image from before a voter was replaced formed a majority with the removed voter.

Cause: The image has no `replica.toml`, and neighbors never refused epoch 0. The second case is the cause of RP5.

Fix: The second case ends with RP5's rule. For the first, a starting site holds its requests for the worker until its
neighbors have answered, for at most 2 s. If one remembers a trainer of a later generation, the site records that in
`.generation.toml`, exits, and refuses starts and commands until `replica recover --yes --accept-loss`. A restore into a
new directory starts a later generation. A trainer signs its incarnation with the peer key, since a neighbor could
otherwise stop any site by inventing a record.

An unverified sole voter waits 3 s, needs the votes of pending voters, and never elects itself once an unknown voter has
contacted it.

A site without neighbors stayed split for good. So a replica whose connection the first replica's machine refuses now
sends a signed notice to that machine's peer port, four times a second, as a TLS server name. It needs no majority.
Cost: a restarted site holds its posts and queries for 0.6 s.

The first replica also leaves its notices in `/dev/shm`, under its directory's path. So an image at that path is stopped without any
message, until the machine reboots. PA7 covers a later key rotation.

What remains: after a reboot, an image that neither a neighbor nor a replica reaches confirms posts until one does. No fix is
possible. Its disk, its memory and its messages equal those of a site that never got replicas and reboots during an outage, which
must keep working (P8). There is also no notice once the first replica is removed. The posts stay on its disk.

Test: `tests/end_to_end/test_replica_images.py::test_image_from_before_the_first_replica_confirms_nothing`, its
variant `_without_a_neighbor`, `test_isolated_image_confirms_nothing_before_a_reboot`, the expected failure `_in_isolation`,
 and `tests/replication/test_node.py`.

Since 0.7.0: docs/replicas.md states the rest as a limit. A test of that limit replaces the expected failure. The text above describes 0.6.0.
Test: `tests/end_to_end/test_replica_images.py::test_isolated_image_keeps_its_posts_until_a_replica_stops_it`.

**Checked again.** The argument holds, so the expected failure is back: `test_isolated_image_confirms_nothing_after_a_reboot`. Such a start now always reports `readings_unverified` (ST22).

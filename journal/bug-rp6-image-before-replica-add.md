# RP6: an image from before a change of members splits the site

State: partly fixed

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

What remains: an image that no neighbor answers, and a sole voter's image that no replica reaches, confirm posts until
one does. From inside, that is a reboot during an outage, in which a site must keep working. Those posts stay on its
disk. A notice from the replicas to the image's peer port was considered and not built: it would help only where a
majority is left, and no neighbor runs.

Test: `tests/end_to_end/test_outdated_replicas.py::test_image_from_before_the_first_replica_confirms_nothing`, its
expected failure `_without_a_neighbor`, and `tests/replication/test_node.py`.

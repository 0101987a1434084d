# GC1: a sole voter's image from before the upgrade confirms posts beside the site

State: fixed

Found by an independent tester, a model, while reading the check of the replicas' keys. It was never released.

Steps: A site has one voter. Take an image of its disk under 0.6.0, upgrade, add voters, and start the image.

Got: The image elected itself after 3 s and confirmed posts that the other replicas never got.

Cause: A sole voter learns that its disk is old from any `Append` or `VoteRequest` of a voter that it does not know. The image
has no `replica-key.pem` and creates another, so the later voters closed each connection before they had sent anything.

Fix: A replica that dials a member and refuses its key sends a prevote in place of each such message, and reads nothing. A
prevote has only the epoch and the last log position. With it, the image also stops naming itself for `replica recover`.

Rejected: The image could compare its key with the one in a caller's chain of endorsements. That is a second way to detect an old
disk, and fails if the chain does not contain the image's replica.

Test: `tests/end_to_end/test_replica_images.py::test_image_of_a_sole_voter_confirms_nothing_beside_later_voters`.

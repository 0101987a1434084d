# PA7: after a key rotation, an image from before `replica add` is never stopped

State: fixed

Found by the independent tester `pairs`, a model. It confirmed posts that the replicas lacked.

Cause: The notice was signed with the current peer key, which the image lacks.

Fix: The first `replica add` saves a notice with the key of that time in `.first-notice`, and the replicas send it too. An image with a
still older key, or of a site that got its replicas before 0.6.0, counts as unreachable (RP6).

Test: `tests/end_to_end/test_replica_images.py::test_image_with_a_former_peer_key_confirms_nothing`.

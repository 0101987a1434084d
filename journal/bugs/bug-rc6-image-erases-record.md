# RC6: an image's hello erases the neighbor's record

State: fixed

Found by the independent tester `replica-changes`, a model. Restored a second time, the image of RP6 confirmed posts.

Cause: The neighbor recorded the image's epoch 0 at the hello.

Fix: Epoch 0 is recorded only with a saved step, which a fenced image never sends.

Test: `tests/end_to_end/test_replica_images.py::test_image_from_before_the_first_replica_confirms_nothing`.

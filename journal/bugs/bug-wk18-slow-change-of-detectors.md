# WK18: A change of detectors or links takes minutes

State: fixed

Found by the independent testers `blocks`, `quorum` and `promises`, models. Such changes waited for imports and for each other.

**Cause.** A new loader needed the lock of the running comparison. Links were screened before their adoption. Each new manifest discarded the prepared blocks, and deriving many blocks was quadratic. A site that grew large kept a small site's schedule.

**Fix.** Preparing takes only the follower's short lock ([the history's queue](../history-queue.md)), and reuses the blocks of an earlier preparation, or ends it. Links apply at once. Over 40 sources are read from the store instead. The schedule follows the size. The late first forecast of a new trainer is unchanged, and stays open as LD1 and RP19. The limit of 10 s at a hub was not measured on idle cores.

**Cost.** None.

**Test.** tests/worker/test_runtime.py: `test_new_detector_does_not_wait_for_the_comparison_of_an_import`; tests/engine/test_large_changes.py: `test_site_that_grows_large_gets_the_schedule_of_a_large_site`.

# TL15: `region generate-history` overwrites acknowledged posts

State: fixed

A lead of the independent tester `tools`, a model, which the test below reproduces.

Cause: It stored the whole window as a post.

Fix: At a site that has readings or is running, it is an import that only fills gaps, and is listed under its own name.

Test: `tests/cli/test_region.py::test_generated_history_keeps_posted_readings`.

# MB2: A restore revives a policy or loses a block

State: fixed

Found by the independent tester `alliance`, a model (`alliance/restore_revives_policy.py`, `restore_loses_block.py`). Embeddings went to a site that was blocked or never approved.

**Cause.** The restore ended the policy only if it restored site.toml, and only in the backup's copy of membership.toml.

**Fix.** Restoring either file ends the policy in the membership.toml that will be in effect, before any file is installed. A site that gets both its approvals and its manifest from the backup has no recipient until its first poll, also with `--restore-access`, and `site approve` refuses until then.

**Cost.** Such a site cannot catch up with a neighbor while no URL answers, unless its operator joins a manifest's file. membership.toml has format 2.

**Test.** tests/membership/test_site_faults.py: `test_restore_approves_no_blocked_neighbor`, `test_restore_revives_no_policy`, `test_restored_approvals_wait_for_the_first_poll`.

**Limit.** `--restore-access` still accepts the backup's tokens and lacks later blocks. That is its purpose, and a lost directory has no other record of them.

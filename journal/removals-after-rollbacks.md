# Removals that outlast a rollback of the maintainer's files

## Problem
A registrar that was restored from a copy had a lower revision than its sites. They refused its files, with the revocations in them. Once cards had raised the revision, they accepted a manifest
that listed a removed member, and their policy approved it ([MB6](bugs/bug-mb6-restored-registrar-readmits.md)). The restored directory cannot know that it is old, so the sites must.

## Design
- **Order.** A file is newer if its `signed_at` exceeds that of every file that the site has applied, as a restored registrar's does. A higher revision decides only within one second, or if an applied signature is in the future.
- **Withdrawals.** Each site's file lists when it last dropped each certificate and each neighbor. The publisher carries that list over from the previous file, so it is restored together with the stale content.
  The site keeps the maximum of all lists. An entry that a file lacks is a removal that its publisher has lost, and no policy approves that neighbor. A deliberate return has the entry, and needs nothing new.
- **The manifest alone.** `region.registrar.json` has the last revision and the removed and revoked keys. The registrar and the commands compare the manifest with it before they change or sign anything.

| Alternative, not built | Why not |
|---|---|
| A site never approves a removed key again | It breaks `region disconnect` and `connect` under a policy. |
| Compare `removal_revision` | The first removal after the restore raises it again. |
| Sites tell the registrar their revision | One member could exhaust the revision numbers, and a region without a registrar gains nothing. |
| A list of removals in the manifest | Sites of 0.7.0 refuse unknown fields there. They ignore them in the signed file. |

The first version listed only fingerprints. A removed member that the restored registrar still knew could then rotate its key and be approved, so the list also has the ids.

## Checks
`tests/membership/test_random_faults.py` mixes removals, blocks, rotations, crashes at a write, stale mirrors, and restores of sites and of the registrar. 12 seeds passed, and 3 run in CI.
A region of 0.7.0 with 4 running sites was upgraded in the order of one site, the registrar and a second site, with a removal by each registrar and a rotation beside the old site. Its edges returned after each step.

## Open
- A site that never saw a removal, or whose own membership.toml is restored too, relies on the maintainer to repeat it.
- A restored registrar cuts the edges of the members that enrolled after its copy, until they enroll again.

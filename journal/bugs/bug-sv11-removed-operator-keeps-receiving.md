# SV11: a removed operator keeps receiving embeddings

State: fixed in 0.7.0 for sites that follow [signed revisions](../signed-membership.md). The rest of this note describes files exchanged by hand.

Recorded in [manifest-revisions.md](../manifest-revisions.md), and shown by the independent tester `known`, a model.

A removal changes only the maintainer's file. A site learns of it by `site join`, or is warned by a neighbor that has joined. If its only
neighbor is the removed site, its files and every byte that it receives are the same with and without the removal, so it cannot act
differently. That would take a central service or expiring manifests, which the brief excludes or which would end healthy edges.
`site block` ends the edge at once.

A site with other neighbors does learn that some removal has happened. Suspending every edge to a neighbor with an older manifest was rejected
on paper: any removal in the region would cut healthy edges between sites that have not joined yet, and one buggy neighbor could cut all others (P8).

`test_removed_site_is_no_recipient` expected a site to change without receiving anything. It is replaced by the test of that name in `tests/membership/test_signed_revisions.py`,
and by `tests/end_to_end/test_signed_membership.py`, where running sites drop the member without a command.

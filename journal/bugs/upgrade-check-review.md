# Review of the replaced upgrade check

The independent tester `held`, a model, read the changes to `verification/upgrade*.py` that followed the fix of [QH2](bug-qh2-pools-without-digests.md).

**The old check was wrong in two ways.** It required a used edge 8 s after an upgrade from 0.7.0. That release saves no digests, so [docs/privacy.md](../../docs/privacy.md#one-set-of-detectors-per-time) withholds the current interval.
And its 3 days of history have no earlier day of the same type on some weekends, which gives empty embeddings ([VA8](../../docs/known-issues.md#other-bugs)). Having 8 days removes no check.

**The replacement was less strict in two ways,** which are corrected:

- Each client computed its deadline after the previous one had resumed, so the later ones got a further interval. All clients now share one deadline.
- The operators' sites could withhold an interval after an upgrade from any release. They now may only if that release has no digests.

**Its limit of 4 s was itself wrong in the cluster.** One run had 204 checks pass and 1 fail, on the edge from `s001`. There the check's posts precede the window, and without a new reading a site moves its origin 2 to 5 s into the interval.
That delay is fixed for each site, and is 3.9 s for `s001`, whose new origin was served after 4.3 s. The check now requires the origin within 5.5 s, and its use 1.5 s later or after those 4 s, whichever is later.
Its cluster part then passed all 69 checks.

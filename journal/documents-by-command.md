# A replicated site's documents change only by command

## Problem

Up to 0.6.0 each replica had editable copies of `site.toml` and the other documents, and proposed every difference as a change. A file
does not say whether it is an edit, an old copy, half written or being deleted, so 625 lines guessed that from revision lines, records of
origins, file leases and delays. The 25 bug notes RF1 to RK4 are nearly all wrong guesses, and RJ4, LA1 and RH4 could not be fixed: in each,
two cases had the same bytes.

## Where the documents are

| Option | Verdict |
|---|---|
| Only in the log | Not built. A start needs the manifest before it opens a store, `cluster up` reads the tokens of stopped replicas, and a replica with an empty `state/` has no log. |
| One binary file beside the log | Not built. Every reader takes a path, and TLS needs the peer key as a file. |
| **Read-only files in `.shared/`, rewritten whenever they differ from the log** | Chosen. Readers change by one call, `get_document_directory`, and writers not at all, since they already work on a private copy. |

The addresses moved to `listen.toml`. Keeping them in a short `site.toml` would have made a deployed `site.toml` apply in part.

`card.toml` is still exported, because the documented steps send `DIR/card.toml` to the maintainer, and `sites/*/card.toml` would silently
skip replicated sites. Its first line says that it is overwritten. A card without that line is left alone and reported.

## What `site apply` compares

| Option | Verdict |
|---|---|
| A three-way merge with the printed state | Not built. It is the deleted code again. |
| A digest of the printed content | Wrong. Print, add a token, apply, revoke it: the content is the printed one again, and the same file revives the token. |
| The version of the whole configuration | Right, but each annotation through the API would outdate a copy of `site.toml`. |
| **The log positions of the document's items and deletions; without a log, the file's inode and change time** | Chosen |

The log forgets all but 2,000 deletions, which would bring an old version back, so the version includes the oldest remembered one from then on.
`tests/site/test_documents.py` runs random prints, revocations and applications against a model. It fails with a digest of the
content as the version. It did not notice a missing oldest deletion, which got a test of its own.

## Upgrade

`migration.py` compares each file with its record of origin and with the log. One that equals neither is kept as `NAME.rejected`. The first plan was to
treat 0.4.0 alike. Its fixture showed that there a *command* at a stopped replica only edited the file, so a confirmed revocation would have been
undone. Such an edit is queued, and proposed once as a compare-and-set of its keys.

## Costs

A site whose replicas are all stopped can no longer be changed, so `site apply` validates a document as a start would. The comments in `site.toml` are lost
at the first `replica add`. An edit of `.shared/` by root can take effect at that replica until the next scan, except for tokens and blocks.

## Checks

`python -m verification.commands DIR` now also applies printed copies while other commands outdate them. In 12 faults, 9 of 65 copies applied, and none of
72,488 answers contradicted a successful command.

Moving the documents made one neighboring fault worse: `replica add` on a running 0.6.0 site with an empty store passed the check of the store's format,
and took that site's files away. A site now writes its format at its start, and an empty store counts as one of an earlier release.

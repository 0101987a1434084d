# Telling an old copy of a shared file from a hand edit

OP10, RE1, RE2, RF1, RF3 to RF5, RG1 and RP44 were one fault. A `site.toml` from before `add-token` had the same bytes as one from which
that token was deleted by hand. Three sets of rules guessed from modification times and from the log, and each failed.

## Design

Each shared TOML file has a line `replica_revision`, with the log position of the last change of its items. Each item has such a
position too. So a difference is a hand edit if the item has not changed since the file's position, and otherwise is rejected and
reported. No history of contents is stored. The line also has:

| Part | Why |
|---|---|
| A digest of the site's id and the file's name | A file that comes from another site is new here. |
| Digests of the file's tokens and approvals | A token's item changes with its rank, and its deletion must apply all the same. |
| In `site.toml`, a digest of the shared files' names | An absent file cannot state a revision. Its absence, and any file without a line, count as old if `site.toml` is. |

The last 2,000 deletions are remembered. A copy from before all of them can add no item.

## Options

| Option | Result |
|---|---|
| A comment in `site.toml` too | Not built. TOML libraries drop comments, so a script's revocation would equal an old copy. It is a key there. |
| Compare a `site.toml` without a line with the last such file | Not built. Generated files would keep working, but a copy that is older than that file would revive tokens silently. |
| No new line after a hand edit | Not built. An old copy would undo a revocation by hand. |
| A line in the key files | Not built. Their bytes derive tokens and signatures, and the card already tells which keys are valid. |

## Inputs that are identical

- A generated `site.toml` without a line equals a copy from before `replica add` or from 0.5.0. It is rejected and reported,
  since the other answer revives tokens silently. `replica_revision = "current"` declares an edit.
- An editor's second save equals a copy from before its first save. It applies while the process runs, unless the file has changed
  otherwise, or a revoked token would return. After a restart it is an old copy.
- Any other file without a line, beside a current `site.toml`, equals a newly written one, and applies.
- Before the first start of 0.6.0, and in a symbolic link or a mounted file, an old copy equals an edit, and applies as in 0.5.0.

## Costs and checks

A hand edit is followed by a write of the file, which keeps its other lines but resets its mode. So does the first start. RH1 to RH8 were
faults and gaps of this design, most of them of that write. The content is compared just before the
rename, so that an edit during the sync is not lost.

`tests/site/test_file_revision_model.py` mixes edits, commands, old copies of any files with any times, restarts and an upgrade. All 12 of its
seeds failed before the change, without the former rules, which ran only at a start. 300 seeds pass now.

# What a restore may change

## Problem
An operator who restored a backup because of a lost checkpoint also reverted a later correction of 100 to 1,200, and
`--dry-run` did not say so. In a new directory, tokens that had been revoked worked again, and a blocked neighbor got
embeddings. This replaces the defaults in [reversible-data.md](reversible-data.md).

## Decisions

| Case | Default | Rejected, and why |
|---|---|---|
| Settings come from the backup | New tokens, no named tokens, no approvals; `--restore-access` keeps them | Dropping only named tokens: a rotated token and a block are revocations too, and nothing that survives records them. A printed reminder was 0.4.0's answer. |
| An intact store | Its values stay, the backup fills what it never held, and the output names what `--overwrite` would undo | Refusing would block the common case, a lost checkpoint. Leaving the store alone loses history if it was created anew and has since passed the backup's version. |
| A corrupt store that is newer | Its intact chunks win | In 0.4.0 only its posts did, so an imported correction was still reverted. |
| An older store with other values | Refused without `--overwrite` | It cannot be told from a store that was created anew and got corrections. |

The dry run is the same code with the store's preview as its writer. One gap remains: when a corrupt store is replaced,
readings that were deleted after the backup return.

# Reversible data

## Problem
In 0.3.0 an import with a wrong time zone overwrote 498,996 readings without a word. The right import
left 8,556 wrong rows, a restore let the wrong values win, and a feed stamped a day early overwrote
2,836 readings. Replicas also need every change of the store as a deterministic log entry.

## Options
Only the last was built; the others fail on a short example.

| Design | Counterexample or cost |
|---|---|
| Save the previous values; undo writes them back | It destroys what was posted or imported since. |
| The same, but only where the value is still the import's | Import W, then R, undo W: cells in which both agree by chance (often, for counts) lose R's value. |
| Previous values plus a mask of written cells, patched into later records at each undo | Right, but an undo cannot itself be undone, so it could lose acknowledged readings. |
| One log of all operations, replayed | An undo costs the whole history, and retention cannot drop anything. |
| **Layers per chunk; the chunk is the merge of those not undone** | Undo and redo flip a flag and merge again. A seeded test compares random sequences with a dictionary replay. |

The current chunk stays a record of its own, so reads, starts and the format of version 1 are
unchanged. A chunk that no change touched has no layers, so the live feed pays one key lookup. A layer
equal to the current chunk or to another layer is stored as a reference: a first import takes 323 MiB
for 300 MiB of values, and repeating it adds nothing. An overwriting import doubles its span, and so
does a deletion, because tombstones are stored as values. Compact tombstones were not built.

A POST is a change only if it overwrites. It is undone as a whole request, since the rows that a
misdated feed added are as wrong as those it replaced. Posts within 15 intervals of each other, in
arrival and in reading time, join one change; otherwise the misdated hour would need 57 undos.

Each operation is one transaction of at most about 4 MB, so a command never holds the write lock for
long, and a replica saves its log index atomically. Request ids expire by count, not by the clock.
The first replay test failed because a change id hashed the time's text, and an integer time came back
from msgpack as a float.

## Restore
Letting the backup win cell by cell leaves the wrong import's extra rows. Taking only the backup loses
readings that were acknowledged since, which is wrong when only the checkpoint was corrupt. So a restore
undoes later deletions and imports that overwrote something, then imports the values that still differ.
Both steps are operations, which gives `--readings-only` on running and replicated sites.

The first version also let the backup win over later posts. The fault harness's `restore` scenario then
lost 5 of 913 acknowledged readings, all of them corrections, which breaks P9 for an operator who restores
only because of a corrupt checkpoint. Now the import omits what the layers show as posted, and the restore
names those changes, so that a misdated feed is one `site undo` away.

## The running site
Screening is causal and profiles are robust statistics, so removing readings in place would need a
second implementation of both. The loader builds a new history beside the old one and swaps it in: with
50 detectors and 28 days, the problems of a 90-minute fault cleared 1.5 s after `site undo` returned.
Meanwhile the process holds two histories: 87 MB rose to a peak of 106-111 MB and fell back to 89-95 MB.
Clearing the history first would stay under 100 MB, but serve forecasts from a partial one for a second.

`experiments/recovery_after_undo.py` lets a site train for a minute on a history that is six hours early.
With the model of 0.3.0, its forecasts (mean 25) differed from a control's by 11.6, then by 0.55, 0.25 and
0.13 at 5, 30 and 120 s after the undo; two controls differed by 0.04-0.09. With the pretrained model: 5.2,
then 0.14, 0.11 and 0.08, against 0.03 between the controls. So no weights are rolled back.

Readings ahead of the clock are not loaded at all, because one
of them moves the window past the live feed.

## Lost readings
A neighbor already knows the steps that it has received, so its record reveals nothing new (P6). A
count or time of readings in the frames was rejected for that reason. A step later than the saved one
means an old `state/`. For the reading store alone, the checkpoint holds the store's version. Both
records are overwritten within a step, so the finding goes to a file. Not detected: a site without
neighbors whose whole state is rolled back; a reading store rolled back by under 1.5 s; and a kill in
the second between the detection and the file.

# Review of the mapped history and of appended posts

An independent review of [the history of 20,000 detectors](../large-history.md) and of [the typed decoder](../typed-decoder.md). The machine had a load average of 90 to 470.

## Faults

| Fault | Cause | Fix |
|---|---|---|
| The worker of a very small site failed at every start, such as one detector with 7 days of 15-minute readings. | No array had 4,096 bytes, so the data file was empty, which `mmap` rejects with a `ValueError`. | A data file has at least one page. |
| The worker failed if an import, or over 32 posts, arrived while none of its blocks was loaded: during a large site's first start, or a small site's change of detectors. | The columns of no blocks were an empty float array, which NumPy rejects as indexes. A stress test with threads found it. | Without blocks, no chunk is read. |
| During a large site's first start, `/v1/series` answered 200 without the stored readings, and the warning `no_readings` advised an import. | A block that is not loaded reads like one without readings. | `/v1/series` answers 503, and the feed is judged once all blocks are loaded. |
| After `site delete` of one detector's recent readings, every post rewrote its chunk, for up to 32 intervals. At 20,000 detectors that is the overload that appendices were built against. | A deletion leaves a layer of barriers, which was taken for parts. | Only real parts prevent an appendix. |
| The table reader refused a post whose detector ids look like dates, which the typed decoder accepts. | It searched all columns for dates. | It skips a detector column that has a known id. |
| The store's model-based test never appended. | Its chunks are under 32 KB, and most get parts at once. | A second variant appends, with rare parts. |

## What agreed with an oracle

- **Salvage.** 900 copies of stores of 400 detectors with appendices, corrections, deletions and undos, each with up to 5 zeroed pages or flipped bits. No read returned a wrong value.
  In 3 salvages, lost readings lay outside the reported spans. Each had lost index pages, and so reported an incomplete scan and needed `--accept-loss`.
- **History files.** The tests' blocks have 4 detectors, so most of their arrays are pickled and not mapped. 12 random sequences with blocks of 160 and 40 detectors, shifts, annotations,
  deletions, undos and restarts equaled a rebuild. Equal arrays share an extent, which would be wrong if one were changed in place. These runs mapped them read-only, and none was.
- **Real processes.** A site of 700 detectors and 28 days that 0.6.0 had created and run: two kills during its first start, its backup of 0.6.0, undo and redo, two added replicas, a deletion, a failover and a lost store.
  The export and `/v1/series` of each replica were compared with a list of the acknowledged posts.
- **The typed decoder.** 3,000 further bodies that it accepts, with odd ids, numbers and times, and repeated keys.
- **Pickles.** Only `state/history/NAME.index` is unpickled. Neither a backup's member pattern nor a snapshot's list of files admits that directory.

## Corrections of old chunks

Appendices were limited to the two newest chunks. They are now limited to the four that were posted to last, whatever their age. An appendix with readings that count as imported deletes its chunk's expiry key.

| One post at 20,000 detectors with three quantities | Rewritten: KB passed to `write`; CPU ms | Now |
|---|---|---|
| A correction of the next old minute, as from a feed that revises with a fixed delay | 15,860; 165 | 20; 20, and one rewrite per 32 minutes |
| A correction of another old chunk each time | 15,853; 172 | The same, once four chunks have appendices |

Appendices in any number of chunks would make scattered corrections cheap too. But merging even one decodes the stamps of its whole chunk, and a first start passes over all 1,300 chunks eight times.
That needs a reader that lays appendices over the values without stamps.

## A slow commit paused screening

A long screening [pauses while a step runs](blocks-review.md), and that includes the step's wait for its disk or for a majority of replicas. If commits take a whole step period, every pause lasts 0.5 s.
Beside a thread that slept in `run_in_foreground`, a correction 27 days back at 50 detectors took 47 s instead of 1.3 s (one run, in one process). Such a correction is late, and not lost.
Leaving the foreground for every commit would make the rest of each step share the GIL. So a screening now resumes only once a commit has lasted 30 ms.

## Two later faults

- `RecordStore.begin_read` repeated a read that a commit had overtaken, but only if that read had succeeded. A reader that saw the old base's marker and the new base's entries reported a corrupt store.
- On a nearly full disk, each correction logged that the history file was not saved. Only the first failure is logged now, until the blocks are saved again.

# LS1: an import delays a large site's origin, links and detectors

State: fixed

Found by `benchmarks.large_site` at 20,000 detectors ([post-bursts.md](../post-bursts.md)), and examined by a model.

**Cause.** `read_new_versions` compares an imported day with all 152 blocks, in about 2,300 calls of `compare_readings`, and `_find_removed_readings` does so again.
Neither paused for the step thread. With the screening of the changed blocks, the archive and `derive_block`, up to five threads shared the GIL.
The step thread then did not finish the blocks of the next origin, so the previous origin was served for up to 70 s, without the newest readings.

**Changes.** Both comparisons pause between blocks, and a thread without a turn also pauses for one that has a turn, such as a post (162964d5).
The history thread no longer holds a turn while it waits for the `changes` lock (287ba47a). That was the first guess, but the second run below stalled without such a wait.
The changes were not measured by themselves, and the runs with them also have that day's other changes of the loader and the engine.

**Runs.** A script ran the benchmark's import, link and detector about 30 s after a start, with a `py-spy` dump every 0.5 s. The sites had 4 vCPUs of an EPYC VM, which other processes shared.
The load average was 33 to 64. The runs of 20,000 alternated on one region, so the later ones had the earlier ones' imports and links. Cells are for the import; the link; the detector.

| Detectors | Version | Updates, % | Longest time to a forecast, s | Latest origin, s | New detector, s |
|---|---|---|---|---|---|
| 5,000 | 4e66b3e4 | 100; 97; 97 | 0.5; 0.5; 0.8 | 0 | 36 |
| 5,000 | 0d8ca80d | 100; 100; 100 | 0.5; 0.4; 0.5 | 0 | 8 |
| 20,000 | 0d8ca80d | 98; 75; 18 | 0.4; 9.1; over 10 (probes only) | 38 | Stopped after 75 |
| 20,000 | With the changes | 99; 100; 100 | 0.4; 1.3; 0.9 | 2 | 77 |
| 20,000 | 0d8ca80d | 99; 95; 26 | 0.4; 7.7; over 10, and 24 posts failed | 70 | 137 |
| 20,000 | With the changes | 98; 100; 100 | Over 10; 1.8; over 10 | 27 | 204 |

The last run's failed probe during the import had a current origin, and its forecast had moved by only 2 of 40. So it may not have been a delay; that was not examined.
4e66b3e4 was not run at 20,000 detectors. It has the same comparisons without pauses, so **whether this was a regression is unknown.**

**What remained,** until [the history's queue](../history-queue.md) replaced that pass and its lock. The pass held `changes` for 50 s, or for over 100 s in the last run, and the pauses can prolong it. A new loader, and a post that finds its block locked, wait for it.
After 60% of its time in pauses, it competes with a step thread that has no idle time, which is probably why the last run's origins were late.
A child process could compare and screen an import, as it does for a new block. Larger spans would also need fewer NumPy calls. Neither was tried.

**Tests.** `test_comparison_of_chunks_with_many_blocks_pauses_for_a_step`, `test_thread_without_a_turn_pauses_for_one_that_has_a_turn` and `test_new_history_takes_no_turn_while_it_waits_for_a_pass_of_the_loader`.
`test_new_detector_does_not_wait_for_the_comparison_of_an_import` passes with the queue. The runs above were not repeated with it.

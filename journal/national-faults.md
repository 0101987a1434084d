# The promises under the national load, with faults

The checker, a model, wrote none of the product. The question was whether the promises hold while a region with a replicated hub, pulled feeds, relays and
a registrar fails under the national load. Earlier checks had equal sites, and tried each of those features by itself.

## What is promised

This list was made from the brief and the documents, before reading `src/`.

| Source | Promise |
|---|---|
| Brief, P1 | A step that was reported as saved is on disk after a crash or a power loss, and the site resumes from it. |
| Brief, P2 | No gradient is applied twice, also across a failover. |
| Brief, P3, P4 | A forecast has its step and a saved step of each neighbor that it used, at most 3 steps old. Its mode names what it omits. |
| Brief, P5 | The served step is saved and never goes backward, across restarts, server processes and replicas. A site with lost state answers 503 until it reaches a neighbor. |
| Brief, P6, P7 | Only fixed-size records leave a site, only to neighbors, within both byte windows, through a relay too. |
| P8 | A healthy site answers every request and keeps 95% of its updates. |
| P9, api.md | An acknowledged reading survives, with all of its quantities, and is in the forecasts within 1 s unless the site fails or is overloaded. The store keeps only what was sent. |
| replicas.md | Each replica has every acknowledged reading and the same steps. One without a majority answers 503 and acknowledges nothing. An empty or old one catches up first. |
| operations.md | A rollback of `state/` is reported as `readings_lost`. |
| backups.md | A restore changes no stored value, and a backup does not stall the site. |
| sources.md | A broken feed delays no forecast and causes a problem. With `{{since}}`, the gap is filled after any outage, the site's or the feed's. |
| membership.md | After a relay's loss, its edges move within 12 s. Without the registrar, sites train, serve and restart. A changed card is sent once it is back. |
| membership.md | A running site forecasts a new detector, and refuses a retired one, within 10 s. |
| serving-performance.md | A killed extra server fails only its own connections, and is replaced. |
| Targets | No failed request and a p99 of 10 ms at a healthy site; a replicated hub answers again within 1 s. |

## The check

`python -m benchmarks.national_faults DIR` is in `benchmarks/`, because the national region and feed are there and import the product, and `verification/` may not
import them. It only drives the run. The record is judged by `verification.checker`, which imports nothing of the product.

| Choice | Reason |
|---|---|
| Every reading of every acknowledged post is recorded, and compared with each replica's export. | The observer's single probe readings never take the path of a scattered or pulled post. |
| A probe posts another level before each fault, and watches the forecast at every replica throughout it. | An export shows only the store. The mapped history is not flushed, and could lack a reading that the store has. |
| The observer's own readings are 40 days old. | At 12 a second, corrections within the history would be a far heavier load than the national one. |
| A power loss is an ext4 shutdown without a flush, and erases the site's files in `/dev/shm`. | The harness read the whole image into memory, which does not scale to a hub. It also kept the files in memory, so no site saw a reboot. |
| Time limits have their own exit status. | On a busy machine they always fail, and would hide a wrong answer. |

It does not recompute forecast values, plant marker readings, or decrypt relayed connections. Those count for P7 only.

### Planted defects

One run (`--sites 20 --size 0.005 --rate 500 --seed 4 kill-tenth power-loss`, with `--source`) had three defects at once. Each was caught by its own check.

| Defect | Caught as |
|---|---|
| The reading store does not flush. | 1,913 of 7,352 posted readings are not exported, and two sites exit. |
| A replicated site never pulls. | 571 of 621 pulled readings are not exported. |
| A restart ignores the readings since the history file was saved. | 324 forecasts returned to the earlier level, the first after `kill-tenth`. |

With the new power loss, `verification.broken_builds` still catches `unsynced-checkpoints` and `unsynced-readings`. `tests/verification/test_checker.py` plants
defects in records for the other new checks.

## What it found

**A replica that was still loading became the trainer.** A large site's replica builds its history files again after an upgrade, and some of them after a crash. It served the trainer's
forecasts meanwhile, so `/readyz` passed, and it stood for election. As the trainer it published `null` for the whole hub, although another voter had every block.
This was found by reading `replication/health.py`, and reproduced by the scenario `elect-loading` (run 4). Run 3 then turned out to have met it after a plain `kill-trainer`, for 40,382 responses.

| Fix | Result |
|---|---|
| The fault `loading_history`, with which a trainer hands over | Run 5 still had 4,127 `null` responses. The loaded follower had been paused for 2 s, and a recent fault bars a successor for 10 s. |
| Handing over to a voter with a recent fault too | Not built. An acknowledgment does not tell a past stall from a present one, so two replicas could hand over to each other in turn. |
| Also, a loading successor does not start its engine for 12 s. The inherited forecast is served meanwhile. | Chosen |

**Pulled sources did not start while the history was being built.** The maintenance thread started them after each pass, and the first pass of a large site lasts minutes. In run 4 the new trainer pulled
nothing for 2.5 minutes. A feed without history, such as a DATEX II snapshot, would have lost that period for good. The step thread now starts them.

**Tried without a finding,** in throwaway tests on real processes. A site with three servers and a doubted detector had the same flags, suspects, typical values and intervals after a restart, a deletion of `state/history`,
a restore into a new directory, and `--readings-only` into an empty running site, with windows of 28 and 6 days. So had three replicas after each of three failovers, two of them with an erased disk.
The first version of the latter test failed by its own mistake: it waited for `joint` at a site without neighbors.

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

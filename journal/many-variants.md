# Requests in many variants at a large site

A variant is a combination of `format`, `horizons` and `include`; there are 3,900. A layout holds one variant's text for every detector, which is up to 66 MB
at 20,000 detectors. The cache held 8, and each miss evicted a random one. [HS4](bugs/bug-hs4-variants-evict-each-other.md) has the symptoms.

## Options

| Option | Result |
|---|---|
| A larger cache | The tester's probe with 32 layouts passed its scripts. It only moves the limit. |
| A cache by variant and block | Not built. A miss would render 128 detectors for a request of one, which is 3 ms in DATEX II. |
| A temporary layout for every small request | Not built. Each event of a stream with `include` would cost 120 to 160 µs instead of under 20. |
| The cache while it has room, and otherwise a temporary layout | Chosen |

A temporary layout is the same class as a cached one, over a site that has only the selected detectors. So each format is still written once, and a seeded
test compares the bytes of both. It replaces a cached layout only if that has been unused for 60 s.

These are the microseconds of CPU time to encode three scattered detectors of 20,000, all flagged, in a loop on a busy machine. They exclude HTTP.

| Variant | Cached | Temporary, first version | Temporary |
|---|---|---|---|
| `horizons=15` | 11 | 229 | 117 |
| `include=speed,interval,typical` | 18 | 323 | 157 |
| `format=csv&include=speed` | 23 | 354 | 182 |
| `format=datex2` | 24 | 293 | 228 |

The first version decoded each block's flags for every request, and compared the new layout's values with zeros. The goal of at most twice the cost
of one variant has not been checked on idle cores.

## Large selections

They wait for a rendering. The default variant has its own, and the others take turns under one lock. Only the holder of that lock evicts a layout
that is in use, and it resolves its future before it releases the lock, so the waiting requests and streams run before the next eviction. That needs no reference counts, and bounds the memory
by the cache. A stream is visited from the future's callback, because its next regular visit could come after the eviction.

A rendering visits each stale block once, and the request then renders what has changed since. Repeating the wait until nothing is stale never ends at a site whose posts come faster than that.

# A typed decoder for the API's own formats

Parsing a minute's post of 50 detectors made 1,700 function calls. Over half of them inferred what its three columns mean, which the API defines.

`ingest/formats/native_format.py` decodes such a body with msgspec or one regular expression, and passes the samples to the same `SampleSet` and validation. It decides nothing:
it declines any body with another key, an option that changes a cell's meaning, a local time, over 16 times, an unknown detector, or a value that is not a plain number. The table reader then gets the
whole body, so there is one source of error messages.

| 50 flows as JSON; thread CPU on a busy machine | Table reader | Typed decoder |
|---|---|---|
| Function calls | 1,700 | 806 |
| Warm caches, ms | 1.84 | 1.10 |
| After 40 MB of other memory was written, ms | 2.32 | 1.32 |

A bare typed decode takes 0.17 ms. The rest is the shared validation and the building of blocks: about 100 NumPy calls on 50 elements. A second validation for the common case would
remove them, but would have to repeat every rule, so it was not built. Caching the layout by the keys was rejected, since the layout also depends on the first rows, and it is only a fifth of the cost.

At first it declined every value that is a string. `splitcast feed` spells a flow of 0 as `"0e0"`, so nearly all of its posts at night went to the table reader, which no test noticed,
since the results are equal. A profile of real sites showed it. The JSON decoder now takes those few literals: 2.7 ms became 1.6 ms in a real site.

`tests/ingest/test_native_format.py` compares both readers on random bodies, with odd cells. In 22,000 bodies they differed in one case: the table reader takes a `detector_id` column whose ids all
look like dates for a date column, and refuses the post. The decoder accepts it. [The review](bugs/history-review.md) fixed the table reader, and the test now has such an id.

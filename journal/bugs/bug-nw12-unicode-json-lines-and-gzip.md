# NW12: Decomposed ids, JSON Lines and gzipped posts are refused

State: fixed

**Found by** a model. An id with a combining accent was an `unknown_detector`, JSON Lines were "not valid JSON", a gzipped
post got 415, and a gzipped part was read as text.

**Ids.** The composed and decomposed forms of each id are aliases of it. Normalizing the ids themselves would have changed
stored ids and manifest digests. Two ids that differ only in their form remain two detectors.

**JSON Lines.** An input is JSON Lines if its first line is an object with a time key and without `readings`. An invalid later
line rejects only its row. A single object that contains an array is no row, so a document with a misnamed `readings` still gets an error.

**Gzip.** The worker recognizes gzip by its signature, in the body and in each part, and reads at most 8 MiB plus one byte. The
server never decompresses. The size in the gzip trailer is not trusted. A body with `Content-Encoding: gzip` counts 20 times its
size when the server chooses between the queues for live and for large posts. A gzipped part, or a body without that header,
counts as its compressed size, so it can occupy a live slot for as long as an 8 MiB body takes.

**Test.** `tests/ingest/test_encodings.py` and `tests/api/test_router.py::test_gzipped_post_is_stored`.

# Tokens, the validator and the stream

| Question | Chosen | Rejected, and why |
|---|---|---|
| The operator token of a 0.3.0 site | An HMAC of its private key, until `site.toml` has the key | Generating one needs a write at start, and copies of a region on several hosts would disagree. Promoting a read token keeps the leak. |
| A partner that ignores 429 | The 429 waits 0.25 s | A prompt one costs as much as a forecast. With the delay, 256 wrk connections got 970 responses/s, and another client kept a p99 of 1.8 ms. |
| What the ETag covers | Everything but the step numbers, which a 304 carries in headers | With the step it changes twice a second. With only the inputs, a 304 would tag values that the step did not produce (P3). |
| Waking streams | One 0.1 s timer while there are streams | A callback from the trainer misses a neighbor that expires between steps (P4). |
| CSV and GeoJSON | Entries per detector, formatted when the values change | A Python object per value took 24 ms for GeoJSON of 2,000 detectors. |

A stream of a live 50-detector site sent 7 events in 62 s, which had 124 steps. With every `include`, formatting
new values for 50 and 2,000 detectors takes 0.08 and 2.1 ms as JSON, 0.16 and 4.9 ms as CSV, and 0.11 and 6.0 ms
as GeoJSON. https-path.md has the cost to the plain request.

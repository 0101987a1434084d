# IN1: A stated time zone is ignored or misread

State: fixed

**Found by** the independent tester `feeds`, a model. `timestampUtc`, `Time (US/Eastern)`, `UTC + 1`, `Etc/GMT-1`, a
zone column that changes after row 200 and the title `Export time (UTC)` put readings 1 to 6 hours off, with no
rejection.

**Cause.** Zones were searched in the raw label while roles used its words, an offset was matched before an IANA name,
the first rows of a column stood for all, and any title with the word time counted.

**Fix.** `ingest/time_zones.py` tries IANA names first, then offsets, and refuses what is not unique. A zone column is
parsed with the time of each row. `ingest/titles.py` ignores a clause about the export, and
refuses a zone whose subject is unclear.

**Cost.** A title `Time zone:` with an unknown name, or a label such as `time_cet`, needs `--time-zone`.

**Tests.** `tests/ingest/test_evidence_scope.py` (`test_zone_*`) and `tests/ingest/test_round_trip.py`.

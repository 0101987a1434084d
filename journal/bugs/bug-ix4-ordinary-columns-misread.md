# IX4: Ordinary columns are misread

State: documented refusal (docs/readings.md, "Source description")

**Found by** the independent tester `ingest-changes`, a model. `Zone Z` meant UTC, `veh/h, km/h` stated no unit, and `a
(High Speed)` was dropped. The district `West`, `gmt_offset` in seconds, `GPSStatus`, a two-line note and a respelled
later header rejected rows.

**Cause.** The patterns that the fixes of IN1 and IN10 added were too broad, and a unit cell had one subject.

**Fix.** `Z` is a zone only alone, in brackets or after a word for time. A zone cell that is not unique is accepted if
it equals the region's abbreviation or offset at that time. A unit cell is split by quantity. A detector's only column
with an ambiguous remark is refused. An exception for road types such as `High Speed` was removed later.
A line of a quoted cell is a hidden row only if it has a time. Later headers are compared by the columns that are
read; one that renames the value column, which 0.5.0 also read as flows, rejects its rows.

The status of a receiver, modem or power supply, such as `GPSStatus`, is valid with a word such as `locked` (IW3).

**Failed attempt.** Exempting every status after an acronym also ignored `VDSStatus=error` (IY3). A longer list of
equipment stored the zeros of `SIMStatus=locked` (IT13).

**Open.** Another unrelated status needs `ignore_columns`. No fix is possible: `RTUStatus=locked` may describe a cabinet
or a hung counter, and the two files are identical.

**Tests.** `tests/ingest/test_ordinary_tables.py`.

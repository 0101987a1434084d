# IN17: DATEX II 3 flows are doubled, or stored one period early

State: fixed

**Found by** the independent tester `storage`, a model. A total with a lane number, or a lane with two computation
methods, gave 60 for 30. The inputs were invented. Classes generated from the version 3 schema show that they are
possible: a lane may have both a number and a usage, an index has a method and a list of lanes, and each time has its
own meaning. They were not validated against the XSD.

**Cause.** A lane was identified by its whole text, all of its entries were summed, and the record's first `timeMeaning`
applied to any time.

**Fix.** An index covers a set of lanes, and only the widest disjoint sets are counted, each with one method and period.
A meaning applies to the time in its own element.

**Tests.** `tests/ingest/test_datex_lanes.py`.

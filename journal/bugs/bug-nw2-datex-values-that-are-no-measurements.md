# NW2: DATEX II values that are no measurements are stored as readings

State: fixed

**Found by** a model, which posted documents with only `speedPercentile`, `normallyExpectedSpeed`, `normallyExpectedFlow`
or `<forecast>true</forecast>`. Each was stored. `TrafficConcentration` was dropped without a report.

**Cause.** The reader took the first `<speed>` or `<vehicleFlowRate>` at any depth. The schema uses those two tags for every
speed and flow. The tests could not notice, since their XML lacked the enclosing elements and was no valid DATEX II.

**Fix.** `ingest/datex_measurements.py` reads three paths below `basicData`: `vehicleFlow/vehicleFlowRate`,
`averageVehicleSpeed/speed` and `occupancy/percentage`. Every other child is listed in `ignored_columns`. Reading the schemas
showed four more ways to a wrong value, which are skipped and listed too: a median speed, a value that overrides its vehicle
class, a time profile, and a speed or occupancy with another time than the flow. Occupancy is the mean of the lanes, unless
the table has a total, and is missing if a lane lacks it.

**Rejected option.** A list of tags to skip fails on each extension and later version.

**Not done.** `informationStatus` is not read, so a publication that is marked as a test or an exercise is stored.

**Test.** `tests/ingest/test_datex_lanes.py`; 41 of its 80 cases fail on 0.6.0. The 97 documents that it and
`test_xml_formats.py` generate were validated once with lxml against the published schemas 2.3 and 3.5, which are not in this repository.

# IN12: Topology files lose rows, and distances are 1,000 times too long

State: fixed

**Found by** the independent tester `feeds`, a model. One unclosed quote dropped all later links with exit status 0.
`"1,240"` km beside `"0,850"` became 1,240 km. A title was taken for the header.

**Cause.** Topologies had their own, weaker code for quotes, numbers and headers.

**Fix.** `region/table.py` has the one implementation of stray quotes, wrapped headers and the proof of a decimal mark.
The header is the row that names the most roles, and a second, different header is an error.

**Tests.** `tests/region/test_topology_files.py`.

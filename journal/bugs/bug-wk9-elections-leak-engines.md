# WK9: Each election leaks an engine

State: fixed

Found by the independent tester `uptime`, a model. After 37 elections at 1,350 detectors, the three workers had 851, 732 and 682 MB.

**Cause.** A replaced engine is cyclic garbage, and a steady worker causes no full collection.

**Fix.** The monitors' thread collects once after each election, when the new engine has a forecast. The workers then had 159, 146 and 145 MB. A site without reachable neighbors still changes its trainer, since the fault may be that replica's.

In a run of 109 elections, the three workers had 195, 144 and 174 MB after the first 6, and 175, 143 and 147 MB at the end. The highest sample was 206 MB.

**Cost.** One full collection per election.

**Test.** tests/worker/test_runtime.py: `test_election_frees_the_previous_engine`. The script is `uptime/elections_leak_memory.py`.

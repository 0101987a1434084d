# A faulty detector stays faulty, and counts as silent

## The problem
A failed loop usually keeps sending 0 or a constant. Screening had been tuned on loops that send nothing, and judged each row anew. So every rule that explains zeros
could clear a loop that had been dead for weeks: an event, a confirmation of the site, the votes for a closure, and recurrence. Its readings also counted in the site's level.
An independent tester found six such paths on real data. Earlier fixes of single cases had not converged.

## The design
The state has one flag per detector, `Faults.is_faulty`. A stuck or dead reading sets it, and only the detector's own readings or a confirmation by name clear it.
Every rule of the whole site treats such a detector as silent. The guard is `test_faulty_detectors_affect_the_others_like_silent_ones`: it replaces the faulty detectors'
readings by none, and requires the same flags, means and served values at the others, through a storm, a wrong unit, a closure, a jam and an event. 0.7.0 fails 10 of its 15 cases.

The flag and the site's level depend on each other, and a verdict must not depend on how the readings are divided into posts. These options were weighed, and only the last was built:

| Option | Why not |
|---|---|
| Use the flags of the start of the day | A loop that failed in the morning would count until midnight. |
| Use the flags of the start of each batch of rows | The verdicts would depend on the size of the posts. |
| Find the faults without the site's level | A storm or a dead feed would make every detector faulty, and so hide the shift. |
| Use the flag before each row, and repeat the rules until the flags are stable | Chosen. A row depends only on earlier flags, so there is one result. It takes a second pass where a fault begins or ends. |

The expiry of a stop is solved in the same way, since it depends on earlier closures.

A fleet's dead loops have usually failed before its first imported reading. Without a reference, their constant was learned as traffic, and the true readings after a repair were masked as an excess:
9,880 of 717,000 in the case `faulty` on PEMS08. A run of an hour at a detector that has hardly varied is now a fault, which left 282.

A new excess does not set the flag, because a wrong unit may reach a site's detectors over some minutes. One that has lasted since an earlier day does.

## Measurements
[compare_errors.py](experiments/faulty_detectors/compare_errors.py) scores `joint` on 3 days after 21, with interleaved ownership, 500 initial updates and one seed. An empty cell was not run.

| MAE | LUZERN | PEMS08 | PEMS04 | METR-LA | AMSTERDAM |
|---|---|---|---|---|---|
| Clean data: 0.7.0; now | 7.778; 7.776 | 12.695; 12.695 | 17.929; 17.930 | 3.004; 3.005 | |
| ... congested origins | | 27.03; 27.03 | 34.92; 34.92 | 6.737; 6.739 | |
| Working detectors in the case `faulty`: the dead ones are silent; they send readings | 7.858; 7.873 | 13.05; 13.43 | 18.70; 19.00 | 3.265; 3.265 | 2.894; 2.954 |
| ... the excess, where the goal is 1% | 0.2% | **2.9%** | **1.6%** | 0.0% | **2.1%** |
| ... if no adjacent detectors fail together | | 0.5% | | | |

So the goal is missed on three data sets, through [daily dropouts that are learned as closures](bugs/bug-va15-adjacent-dead-loops-stay-closed.md). The case has no dropout in the first 2 days;
[QI2](bugs/bug-qi2-nightly-closed-road-is-masked.md) has the figures with those. The rows of that case predate the fixes of QI4 and QI6.

On a busy machine, a post of one row to a block of 150 detectors took 1.15 to 1.7 ms of CPU time before, and 1.35 to 2.1 ms now. Screening 10 days with a third of the loops dead took 0.6 to 0.9 s, and now 1.0 to 1.2 s.
`benchmarks.dirty_feed.disruptions` was not run again; the storms and queues are those of the tests.

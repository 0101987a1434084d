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
9,880 of 717,000 in the case `faulty` on PEMS08. A run of an hour at a detector that has hardly varied is now a fault, which leaves 282.

A new excess does not set the flag, because a wrong unit may reach a site's detectors over some minutes. One that has lasted since an earlier day does.

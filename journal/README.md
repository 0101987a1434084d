# Journal

Each entry records one design decision: the problem, every option that was tried with its numbers, and the reason for the choice.
An entry describes the code and the paths of its time. [The package layout](package-layout.md) lists the modules that have moved since.
[bugs/](bugs/) has one note per bug, and [experiments/](experiments/) the code of the designs that were not chosen.

## Steps and the peer protocol

- [Peer protocol](peer-protocol.md)
- [Send what changed: wire format 6](wire-format-6.md)
- [Lockstep, blocking bounded staleness, or a clock](step-schedule.md)
- [When the served step can go backward](step-rollback.md)
- [A lost or restored site never takes its step from its clock alone](recovery-without-a-neighbor.md)
- [Three unexplained results of the harness](clock-steps.md)
- [Delay spikes and reconnection bursts](delay-spikes.md)
- [The peer transport as one state machine](transport-state-machine.md)
- [transport/ against its manuals](transport-review.md)
- [Slowing training instead of collapsing it](overload-control.md)
- [Keeping a CPU backlog out of the run queue](pacing.md)

## The cost of a step

- [The CPU time of a step, second round](step-cost.md)
- [The CPU time of a step outside the model](step-overhead.md)
- [The model's share of a saved update](update-cost.md)
- [One flush per saved step](step-log.md)
- [The small step record](step-record.md)
- [Why the rewritten step was no cheaper](step-profile.md)
- [Late steps in the minute's burst](late-steps.md)
- [The reference load on fewer cores, and its disk writes](fewer-cores.md)
- [Generated loops instead of NumPy's calls](generated-loops.md)
- [Checkpoint size](checkpoint-size.md)
- [The minute's readings](minute-burst.md)
- [Model compute](model-speed.md)
- [What a small site costs without requests](small-site-cost.md)
- [What a large site costs without requests](large-site-cost.md)

## Processes

- [One package per process](package-layout.md)
- [A server process and a worker process](server-process.md)
- [Scheduling 400 workers on a few cores](worker-scheduling.md)
- [400 sites on one machine](process-tuning.md)
- [From process start to the first forecast](restart-time.md)
- [Replacing a worker, and the memory of a site](worker-restarts.md)
- [Does a site's memory grow?](memory-growth.md)
- [A supervisor that sites do not depend on](supervisor.md)
- [The systemd unit](systemd-unit.md)
- [The history's follower and queue](history-queue.md)
- [The hub's first start and restart](hub-start.md)
- [Servers pause while workers starve](poll-period.md)

## Serving

- [The request path](serving-fast-path.md)
- [uvloop or an epoll loop in Python](serving-event-loop.md)
- [Bounding what clients cost](serving-limits.md)
- [Overload and reconnecting clients](serving-overload.md)
- [Bounded iterations, and clients that reconnect together](reconnect-storms.md)
- [Clients that saturate a replica's uplink](saturated-uplinks.md)
- [The HTTPS path](https-path.md)
- [The cost of a request in a cold server](cold-requests.md)
- [Several server processes, and a full site](several-servers.md)
- [Reloads, stalls and rendering at a large site](large-reloads.md)
- [Serving figures before 0.7.0](serving-figures-before-0.7.0.md)
- [Figures that left the manual in 0.7.0](manual-figures-before-0.7.0.md)
- [A publication that costs what has changed](publication.md)
- [Tokens, the validator and the stream](publishing.md)
- [Clients that fail over](client.md)
- [An overview-first dashboard](dashboard.md)
- [The forecast archive and the gain report](forecast-archive.md)
- [One list of problems](problem-list.md)
- [Requests in many variants at a large site](many-variants.md)

## Model

- [How neighbors enter the model](model-architecture.md)
- [One network, derived gradients, and a step no dearer than before](model-framework.md)
- [Model inputs](model-inputs.md)
- [A pretrained split model](model-pretraining.md)
- [What a site can still learn: terms, pooling, intervals](model-site-adaptation.md)
- [Training policy](model-training-policy.md)
- [What the error gains from the update rate](update-rate.md)
- [Speed, congestion, and a longer pretraining](model-congestion.md)
- [Leakage: the attack, and the choice of pooling and noise](leakage.md)
- [A learned reliability of readings](reading-reliability.md)
- [The pool ledger: one set of detectors per time](pool-ledger.md)
- [Slots with dead detectors, and what differencing reveals](slots-with-dead-detectors.md)
- [Few trained slots against frozen correlated groups](slot-count.md)
- [Training for dead and late detectors](faulty-fleets.md)
- [One value per pool and time](sent-readings.md)

## Backtest

- [The backtest: fair controls, parallel runs and what it found](backtest.md)
- [Controls, slices and member cases of the backtest](controls.md)
- [Backtests with dead detectors and wrong readings](input-faults.md)
- [The pretrained model against release 0.3.0](accuracy-against-0.3.0.md)
- [The accuracy and leakage of release 0.7.0](accuracy-of-0.7.0.md)

## Screening

- [Screening](screening.md)
- [The history of 20,000 detectors](large-history.md)
- [Blocks: the model's cost follows the change](blocks.md)
- [Scattered posts, and the work between a hub's steps](scattered-posts.md)
- [Bursts of posts, and the starts of a large site](post-bursts.md)
- [Following disruptions](disruptions.md)
- [A frozen envelope, so that no rule can suppress a flag](envelope.md)
- [A faulty detector stays faulty, and counts as silent](faulty-detectors.md)

## Reading files and feeds

- [One parser for files and requests](readings-parser.md)
- [One source description, in place of guessing](source-description.md)
- [Mappings, and the sum of lanes](mappings.md)
- [Pulled sources](pulled-sources.md)
- [Travel times of routes](route-travel-times.md)
- [Inferring less from readings](inferring-less.md)
- [Zones and units in titles](title-statements.md), replaced by [a rule](notes-set-no-value.md)
- [A note never sets a value](notes-set-no-value.md)
- [A post's period is stated, and a file has one](stated-periods.md)
- [A repeated local time is read only where it is proven](repeated-hour.md)
- [The memory of an import](import-memory.md)
- [The state of a pulled source](source-state.md)
- [Draining an MQTT broker while a write stalls](mqtt-window.md)

## Stored readings

- [Layout of the reading store](reading-store.md)
- [A typed decoder for the API's own formats](typed-decoder.md)
- [Reversible data](reversible-data.md)
- [Write stamps](write-stamps.md)
- [Undo by request, and keys that only deduplicate](undo-by-request.md)
- [What a restore may change](restore-consent.md), replaced by [a rule](restore-fills-gaps.md)
- [A restore fills gaps](restore-fills-gaps.md)
- [Only the operator ends a loss report](loss-reports.md)
- [Store integrity](store-integrity.md)
- [storage/ against the LMDB documentation](lmdb-review.md)
- [Retention and disk use follow the readings](retention-by-reading.md)

## Replicas

- [Replicas: the protocol](replication.md)
- [A replica's connections keep the uplink's queue short](paced-links.md)
- [Replicas: what is sent, and how it scales](replication-costs.md)
- [A lease needs progress](handover.md)
- [Every change goes through the log](replicated-configuration.md)
- [Telling an old copy of a shared file from a hand edit](file-revisions.md), replaced by [a rule](documents-by-command.md)
- [A replicated site's documents change only by command](documents-by-command.md)
- [Each replica has its own key](replica-keys.md)
- [Merging a log that a rollback has made diverge](rollback-merge.md)
- [Log entries that a store cannot apply](unapplied-entries.md)
- [Checking replicated sites from outside](replica-verification.md)
- [A snapshot sends only what the receiver lacks](incremental-snapshots.md)

## Membership and regions

- [Membership without a trusted party](membership.md)
- [Signed revisions, the registrar and the relay](signed-membership.md)
- [Review of the step record and of worker restarts](bugs/record-review.md)
- [Review of signed membership](bugs/membership-review.md)
- [Review of blocks and edge layouts](bugs/blocks-review.md)
- [Review of wire format 6 and the step loop](bugs/wire-review.md)
- [Review of pulled sources and publishing](bugs/feeds-review.md)
- [Review of the reliability check](bugs/reliability-review.md)
- [Review of the compiler](bugs/compiler-review.md)
- [Review of several server processes](bugs/servers-review.md)
- [Review of the pools and their ledger](bugs/pools-review.md)
- [Review of the mapped history and of appended posts](bugs/history-review.md)
- [Review of late steps and of loading replicas](bugs/step-review.md)
- [Review of a post's path, and the traces at a start](bugs/burst-review.md)
- [Review of deferred screening, and of a backlog of posts](bugs/scattered-posts-review.md)
- [Review of the daily levels and the fine-tuned weights](bugs/daily-levels-review.md)
- [Review of group commit, and of the failover and privacy fixes](bugs/store-review.md)
- [Review of deferred reloads, a replica's connections and the demo](bugs/reload-review.md)
- [Review of a large site's steps, and of its change of detectors](bugs/large-steps-review.md)
- [What the reviews left open](bugs/open-items-review.md)
- [Deriving detectors and links](derived-topology.md)
- [Learning that a manifest is outdated](manifest-revisions.md)
- [Suggested links, and the health of a region](link-suggestions.md)
- [Creating 400 sites in under a minute](region-creation.md)
- [Synthetic region](synthetic-region.md)
- [A demo that shows a real error within a minute](demo.md)
- [Removals that outlast a rollback of the maintainer's files](removals-after-rollbacks.md)

## Verification

- [The simulator, and what it found](simulator.md)
- [Checking P6 and P7 from outside, on one machine](fault-harness.md)
- [The regression scripts on release 0.7.0](regression-scripts.md)
- [The national load, and a generator that keeps up with it](national-load.md)
- [What serving the national load costs](national-serving.md)
- [Where the time of the national load goes](where-the-time-goes.md)
- [The hub's worker under the national load](hub-worker.md)
- [What became of the failures that 0.7.0 admitted](admitted-failures.md)
- [Contradictions between the documents of 0.7.0](contradictions.md)
- [The promise checks](promise-check.md)
- [Tables of the promise check at `7363543` and `206f72f`](promise-check-tables.md)
- [The promise check of 0.7.0](promise-check-0.7.0.md)
- [The promises under the national load, with faults](national-faults.md)
- [Checking the promises on real machines](real-machine-verification.md)
- [0.7.0 on several machines](several-machines.md)
- [Where the time goes across machines](time-across-machines.md)

## Releases

- [Measurements of release 0.3.0](release-0.3.0-measurements.md)
- [Acceptance of 0.4.0](release-acceptance.md)
- [The upgrade, a newcomer's path, and the time of each new feature in 0.7.0](release-0.7.0-user-paths.md)
- [The manual, and the review of 0.4.0](manual.md)
- [Review before the handover](handover-review.md)
- [Known wrong answers before 0.5.0](wrong-answers.md)
- [Idle measurements of hubs, blocks and the small step record](idle-measurements-0.7.0.md)
- [How 0.6.0 was tested](correctness-testing.md)
- [Tests that depend on the time of day](time-of-day-in-tests.md)
- [Tests that failed on a busy machine](suite-under-load.md)
- [What the fixes of 0.6.0 cost](correctness-costs.md)
- [What the rules of 0.7.0 did to the known bugs](rules-for-0.7.0.md)
- [The testers and the cost of the fixes after 0.7.0](fixes-after-0.7.0.md)

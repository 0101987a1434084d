# One package per process

## The problem

`site` and `api` each held parts of the server and of the worker, and `import splitcast.client` loaded 137 modules, Raft included.
The server and the worker asked `if self.replica` or `if self.training` on 51 lines. Several server processes, blocks and a new step loop
all cross those boundaries, so the move came first.

## Guards

msgspec took the tags of stored and sent records from their class names, so a rename would have corrupted replica logs. The tags are now explicit,
and `tests/compatibility/test_tags.py` has their bytes. The fixtures of 0.6.0 are a site, a replicated site, their backups, and a replica that
has yet to apply every kind of change. They were written before the store's rules changed, and guarded that work too.

## How it was done

The move was a script that could be repeated: it moved files and top-level definitions, rewrote every import, and applied the edits by hand
as replacements that report when their text is missing. It ran five times on the changing main branch, and once for good. The branch
stood still for about five minutes. Moving by hand would have stopped all other work for the whole time.

## Choices

| Question | Options | Choice |
|---|---|---|
| `connection.py` needs the router, the streams and the head cache | Keep it in `http` behind protocols, or put it in `server` | `server`. The protocols would have had one implementation each, on the hot path. |
| The router lists the worker's endpoints | Declare them in `ipc`, apart from their handlers, or pass them in | `site` passes them in, so an endpoint stays one declaration beside its handler. |
| `ForecastSource` for a site without replicas | A wrapper of the publication's reader, or a subclass | A subclass, so that a request makes no further call. |
| The step loop's questions to a replica | A local implementation of `StepRole`, or `None` | `None` for now. The loop is about to be rewritten, and a second class would be written twice. |
| `ReadingService`, `PeerProtocol` | Now, or with their first new user | With the pulled feeds and the new wire. `transport` uses over 15 members of `Engine`, most of which change with that wire. |
| The load generator, which `verification` imported from `benchmarks` | A third package, or `verification` | `verification`. Only `benchmarks` imports the other. |

The client now loads 9 modules of the package, and no NumPy.

## Results

Before and after the move, 30 schedules of the simulator, 300 of the replicas' simulator and a backtest
(`evaluate --case new --variants joint,local,profile --initial-updates 400` on PEMS08) print the same bytes, apart from their durations.

The reference load over HTTPS on 8 cores, in three alternating runs on an idle machine, compares 0.6.0 with c227804e, which has the new rules too.
No difference is outside the noise.

| | 0.6.0 | c227804e |
|---|---|---|
| Cores used | 5.65, 5.47, 5.77 | 5.47, 5.42, 5.55 |
| CPU per update without requests, ms | 4.29, 4.64, 3.62 | 3.76, 3.91, 4.12 |
| CPU per update with requests, ms | 7.27, 7.00, 7.45 | 6.93, 6.91, 7.14 |
| p99, ms | 1.40, 1.15, 1.55 | 1.52, 1.00, 1.40 |
| Memory per site, MB | 76.9, 77.4, 77.2 | 77.9, 77.4, 77.4 |
| Service level held | 1 of 3 | 2 of 3 |

An earlier set of three runs of 0.6.0 held it in none, so one run more or less proves nothing.

## Names

The engine's `Publication` is `PreparedForecast`, and the lease's is `LeasedForecast`. `Publication` is only what a worker gives its server.
`Replay` and `ReplayPlan` of the model are `CompiledFunction` and `ExecutionPlan`. `Training` is `ReplicaRole` and `ReplicatedCommandWriter`.

Most modules kept their file name, so `git log --follow` or a search finds them from an older entry's path. These were renamed:

| Before | After |
|---|---|
| `transport/system_clock.py` | `system/clocks.py` |
| `model/replay.py` | `model/compiler/executor.py` |
| `model/replay_plan.py` | `model/compiler/plan.py` |
| `storage/readings.py` | `storage/readings/store.py` |
| `storage/backup.py` | `storage/backup/backup_file.py` |
| `storage/replica_log.py` | `storage/replica_log/store.py` |
| `site/server_interface.py` | `ipc/interfaces.py` |
| `api/server.py` | `server/api_server.py` |
| `site/server.py` | `server/site_server.py` |
| `api/worker_endpoints.py` | `worker/endpoints/routes.py` |
| `api/readings_endpoint.py` | `worker/endpoints/readings.py` |
| `api/archive_endpoints.py` | `worker/endpoints/archive.py` |
| `api/annotation_endpoints.py` | `worker/endpoints/annotations.py` |
| `api/detector_endpoints.py` | `worker/endpoints/detectors.py` |
| `site/monitor.py` | `worker/monitors/site_monitor.py` |
| `site/replica/training.py` | `replica/role.py` |
| `site/replica/editing.py` | `admin/document_editing.py` |
| `cluster/demo_map.py` | `demo/map.py` |
| `cluster/demo_region.py` | `demo/region.py` |
| `cluster/demo_scenario.py` | `demo/scenario.py` |
| `cluster/demo_site.py` | `demo/site.py` |
| `site/replica/applying.py` | `admin/document_copies.py` |
| `site/process.py` | `site/server_main.py` |

## Review

A newcomer followed docs/architecture.md to add an endpoint, a feed format and a field of the `Hello`, and ran each on two sites. The page
named the right files each time. The endpoint answered 500, because `Endpoint.thread` defaults to the server's loop; `routes.py` now refuses that.
The format needed an existing reader as an example. The field must precede `receiver_record`, which the page did not say.

The move changed one behavior. When a running site got its first replica, the worker imported the package `replica` while it held its write lock,
which takes 0.12 s of CPU time. It now takes the lock only to attach its stores, as before.

| Module | Before | After |
|---|---|---|
| `simulation/replicas/` | `Schedule`, `Fault`, `Outcome`, `Simulator`, `Replica`, `generate_schedule`, `run_schedule` | `ReplicaSchedule`, `ReplicaFault`, `ReplicaOutcome`, `ReplicaSimulator`, `SimulatedReplica`, `generate_replica_schedule`, `run_replica_schedule` |
| `simulation/` | `Worker`, `Endpoint` | `SimulatedWorker`, `LinkOwner` |
| `evaluation/` | `Schedule`, `Series`, `Problem`, `run_site` | `BacktestSchedule`, `BinSeries`, `RegressionData`, `run_backtest_site` |
| `archive/`, `server/` | `Layout`, `Table`; `Layout` | `RecordLayout`, `RecordTable`; `ResponseLayout` |
| `replication/`, `replica/` | `Outcome`, `Change`, `Snapshot`, `Link` | `RequestOutcome`, `ConfigurationChange`, `StoreSnapshot`, `ReplicaLink` |
| Others | `Finding`, `Span`, `Cause`, `DetectorList` | `FeedFinding`, `PeriodSpan`, `NeighborCause`, `DetectorTable` |

The schema names of `/openapi.json` stay, so there are still two classes called `Forecast`. "Replay" now means recorded readings as a region's input,
except in the engine and its simulator, where a replayed frame is a late copy. That name is a label of the status, and goes with the new wire.

The expectation of much dead or repeated code outside `ingest`, `history` and `storage` was wrong. vulture and a search for unused parameters found
one constant and a few parameters, and the runs of equal lines were nearly all signatures and declarations. Five small repetitions were merged.
What remains for earlier releases reads their stored data, or names the cause when replicas of two releases meet.

# A supervisor that sites do not depend on

## Problem

`cluster up` starts hundreds of processes, and must be killable without any effect on them. These
options were compared by reasoning; `tests/end_to_end/test_supervisor.py` checks the chosen ones.

| Question | Rejected | Chosen |
|---|---|---|
| Logs | Pipes to the supervisor: a stopped reader blocks the sites, and a dead one breaks their stderr. | Append-mode files, copied and truncated. A line written during the copy can be lost, and nothing rotates while no supervisor runs. |
| Process group | The supervisor's own: if it dies while one site is stopped, the kernel sends SIGHUP to the whole orphaned group. | One session per site. |
| Start | Forking a preloaded interpreter: saves imports, but shared pages would understate an operator's memory use. | The same `site run` command that an operator uses. |
| After a supervisor crash | Starting duplicates, which fail on the directory lock forever. Trusting the pids in `cluster.json`, which a reboot reuses. | Adopting the user's processes whose command line names the site directory. |
| Several `--host` values on one directory | One lock for the directory. | A byte-range lock per site; `cluster.json` is merged under a file lock. |

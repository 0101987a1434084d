# SV38: one stalled site directory kept `cluster up` from starting any site

State: fixed

Suspected from reading by a model, and shown with a named pipe in place of `site.toml`.

**Cause.** The supervisor read all directories in turn, without a timeout. Later, the same stall froze every site's tokens in cluster.json.

**Fix.** Each directory is read in a thread, which a scan awaits for 1 s. The stalled one is logged, and starts once it responds.
`cluster inventory` still waits, because its output must be complete.

**Test.** `test_a_stalled_directory_delays_no_start_and_starts_once_it_responds`.

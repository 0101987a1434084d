# RP47: a restored site's card keeps the addresses of dead replicas

State: fixed

Found by a developer, a model, from a tester's lead. No command could remove them.

Cause: Only `replica remove` and `recover` did, and both need replicas.

Fix: At a site without replicas, `site update --advertise-host` or `--advertise-port` drops them. The restore does not, since it cannot know
which address is its own.

Test: `tests/cli/test_replicas.py::test_new_address_replaces_those_of_former_replicas`.

# OU11: HAProxy does not start while one replica's name does not resolve

State: fixed

Found by the independent tester `outputs`, a model. It exited although two replicas were healthy.

Cause: The configuration had neither `init-addr` nor resolvers.

Fix: `init-addr libc,none`, and backup servers that follow DNS. The primary servers do not, since HAProxy disables a
server whose name is only in /etc/hosts once DNS denies it. With a mock name server, a proxy that started without any
address served once the names resolved.

Test: `tests/deploy/test_haproxy.py::test_an_unresolvable_replica_does_not_prevent_the_start`.

# SV21: clients without a token evicted an authenticated stream

State: fixed

Found by the independent tester `clients`, a model: 520 connections that polled `/healthz` closed it.

**Cause.** Any request renewed the grace period that is meant for a new connection.

**Fix.** Only a valid token renews that time. At most an eighth of the connections are in their grace period, so reconnecting gains nothing either.

**Test.** `test_clients_without_a_token_do_not_evict_an_authenticated_one`.

# PS4: The broker's password is sent to the host of `--table-url`

State: fixed

Found by the independent tester `sources`, a model. The table's host got `Authorization: Basic` with the broker's login, over plain HTTP.

**Cause.** Without `--url`, the table's URL counted as the origin of all credentials.

**Fix.** With `--mqtt`, the login and the client certificate go only to the broker.

**Cost.** A table that needs a login beside a broker takes it from `--header` and `--secret`.

**Test.** tests/sources/test_waiting_inputs.py: `test_login_of_the_broker_is_not_sent_to_the_table_host`.

# AL6a: after an edit of the API's address, `site doctor` asked whether the site runs

State: fixed

Found by the independent tester `alerts`, a model, also with `read_tokens = []`. 0.5.0 has it too.

**Cause.** The command takes the address and the token from the edited `site.toml`, while the site keeps its address until a restart.

**Fix.** Without a read token, it uses an operator token. If the directory is locked by a running site that does not answer, it says so and names the restart.

At first it then listed none of the running site's problems, since no file had the previous address. A start now records its URL in `state/api-url`, which the command tries if the edited address does not answer.
It is only the second choice, since a full disk or an earlier release leaves that file outdated.

**Test.** `test_doctor_explains_an_address_that_was_edited_while_the_site_runs`, whose two cases failed before the respective fix.

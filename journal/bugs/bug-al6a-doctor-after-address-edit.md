# AL6a: after an edit of the API's address, `site doctor` asked whether the site runs

State: partly fixed

Found by the independent tester `alerts`, a model, also with `read_tokens = []`. 0.5.0 has it too.

**Cause.** The command takes the address and the token from the edited `site.toml`, while the site keeps its address until a restart.

**Fix.** Without a read token, it uses an operator token. If the directory is locked by a running site that does not answer, it says so and names the restart.

**Still open.** Until that restart it lists none of the running site's problems, since no file has the previous address. So the tester's script still fails.
Recording the address was not tried.

**Test.** `test_doctor_explains_an_address_that_was_edited_while_the_site_runs`, whose first assertion failed before the fix. Its second case is expected to fail.

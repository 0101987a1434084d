# CM14: an unprinted token was not explained, and `doctor` missed a stopped site's invalid files

State: fixed

Two of six smaller faults that the independent tester `commands`, a model, found.

| Fault | Cause | Now | Test |
|---|---|---|---|
| With its output on a full disk, `rotate-token` or `add-token` failed with only the system's error | The change precedes the output | The error says what has changed, and what to run | `test_token_command_with_a_full_output_says_what_it_has_changed` |
| `doctor` named no invalid annotations, sources, details or weights | It relied on the running site's problems | It reads them if the site does not answer | `test_doctor_names_the_invalid_files_of_a_stopped_site` |

Printing first was rejected: a failed change would then hand out a token that does not work, and a full disk would prevent a revocation. So the
tester's case, which expects the old token to stay valid, still fails.

# SV8: a repeated query parameter kept only its last value

State: fixed

Found by the independent tester `clients`, a model: the Python client's `error_codes=[255, 999]` stored 255.

**Cause.** The server made a dictionary of the pairs.

**Fix.** Repeated values form one comma-separated list, as they did for `/v1/forecast`. A parameter that takes one value rejects such a list.

**Test.** `test_repeated_query_parameter_is_a_list`.

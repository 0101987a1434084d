# SV1: a token with an expiry ended every worker

State: fixed

Found by the independent testers `clients` and `review`, both models. After `site add-token --expires`, steps stopped, posts got 503,
and the site never started again.

**Cause.** rtoml's datetimes have a `tzinfo` that cannot be pickled, and the worker gets its configuration pickled. The error closed the channel.

**Fix.** `read_toml` turns all of rtoml's values into built-in ones first, so a site that already has such a token starts. A reply that
cannot be pickled fails only its call.

**Tests.** `tests/cli/test_named_tokens.py`, and `tests/end_to_end/test_documented_commands.py`, which runs the manual's examples on live sites.

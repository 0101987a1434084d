# QC2: After an upgrade, a repeated post stores parts that 0.5.0 has undone

State: fixed

Found by the independent tester `tools`, a model. `tools/repeated_post_revives_undone_parts.py` showed it.

**Cause.** A request of an earlier release is applied again where no layer shows its values, and that release's undo had erased the parts.

**Fix.** Such a request stores nothing while its change is undone, and is answered as superseded.

**Cost.** None.

**Test.** tests/storage/readings/test_state_machine.py: `test_repeated_request_of_an_earlier_release_revives_no_undone_part`.

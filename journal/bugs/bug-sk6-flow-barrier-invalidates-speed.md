# SK6: a flow that 0.5.0 corrected invalidates the parts' speeds

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** a corrected part left the speed at 100 instead of 40. A regression of SJ1's fix.
- **Cause:** the flow's stored barrier removed the weights from the speed that was compared.
- **Fix:** each quantity's barrier applies to all of its inputs, as in the sum.
- **Test:** `test_stored_barrier_of_the_flow_leaves_the_weights_of_the_speed` in tests/storage/test_parts.py.

# QT13: Files keep their shifted values after some changes of the options

State: partly fixed

Found by the independent tester `gaps`, a model, in the fix of QP9. 300 of 360 readings stayed wrong.

**Cause.** The source times rose only by the age of the files that were present. Release 0.7.0 has not saved the options with which it has read them.

**Fix.** They rise by at least 40 days, and files that return are read newest first.

**Still open.** A change while the site is stopped for the upgrade from 0.7.0. Raising the source times at every upgrade would let an older file replace a revision whose file is gone, and with it a correction.

**Cost.** None.

**Test.** tests/sources/test_changed_options.py: `test_corrected_time_position_applies_after`, whose case `upgrade` is an expected failure.

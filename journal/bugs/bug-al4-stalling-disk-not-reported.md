# AL4: a disk that stalls repeatedly raised no `slow_disk`

State: fixed

Found by the independent tester `alerts`, a model. With stalls of 13 in 30 s, 57% of the updates were saved, and no alert fired. With stalls of 2 in 5 s,
the only remedy was "add cores". 0.5.0 has it too.

**Cause.** The step after a stall is late and sheds an update, and `training_shed` ended the checks unless the disk took 75% of the time.

**Fix.** The checks continue. `slow_disk` appears beside `training_shed`, and so does `training_slow` if whole steps are missing, as after repeated pauses.

**Failed attempt.** Requiring missing steps for `slow_disk` too, which tells a stall from a commit that waits for a CPU, missed the short stalls.

**Regression.** A site whose commits waited for a CPU then reported both problems: [SQ2](bug-sq2-overload-blames-disk.md), which is fixed.

**Test.** Three new cases of `test_slow_training_names_its_cause`. The two with 4 shed steps were seen to fail before the fix.

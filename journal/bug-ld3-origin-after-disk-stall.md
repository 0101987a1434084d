# LD3: the origin goes backward after a disk stall of all replicas

State: open, not reached

Found by the load script of the independent tester `record`, a model. 7 of 75,434 answers had the previous origin, 0.6 s after the start of
an interval and 0.2 s after a stall of 1.2 s.

Cause: Not traced. It is not known whether the trainer changed, as RP19 needs.

Fix: None.

Test: None yet.

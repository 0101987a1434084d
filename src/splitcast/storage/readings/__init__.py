"""The reading store, which keeps what was sent and can undo each change.

Only the records of `operations` change it. `state_machine` applies one deterministically, in one
transaction, so replicas that apply the same sequence are equal. Time is divided into chunks. A
chunk has a layer per change, and its readings are a function of its layers. `posts` and `changes`
split large work into bounded operations, between which the live feed can write.
"""

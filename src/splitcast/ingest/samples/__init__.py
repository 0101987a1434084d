"""The form into which every format is read, and the rules that apply to all of them.

A sample is one row of one detector. `sample_set` collects them, `periods` and `validation` check
them, `aggregation` builds the blocks that are stored, and `report` says what was rejected and why.
`source` has the options by which an operator states what an input does not.
"""

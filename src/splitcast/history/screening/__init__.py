"""Decides which readings the model may see, from each detector's own earlier readings.

The cause of a row depends only on the rows up to it, so the result is the same for any order and
any block size in which readings arrive. All run lengths and evidence sums are integers for that.

reference   what earlier days say about each hour of this day
recurrence  masked hours that recur, and so belong into the reference
rules       per detector: spikes, excess levels, repeats and zeros
levels      per site: its readings relative to the reference
shifts      per site: a step of that level, and whether it is traffic or a fault
evidence    what the counts and the other quantities say about a shift
speeds      per detector: empty intervals, and faults of speeds beside another target
faults      which detectors are faulty, and so count as silent for the rules of the whole site
closures    which runs of zeros are a closed road
envelope    per detector: the frozen range of its hourly means, which only flags
daily_levels  per detector: the same for its daily mean, beside those of the site
screener    applies them in order, and resumes from checkpoints after a late reading
pass_cache  lets a further pass over the same rows reuse the unchanged results
carryover   what expired readings have taught, and when it is dropped
"""

# FC24: nine more faults of the dashboard

State: fixed

- **Found by** the independent tester `dashboard`, a model.
- **Symptom.** Items 3 to 11 of its report: declarations on the wrong road, lost or half applied, and old readings shown
  as current.
- **Cause.** (3) The chart shaded archived flags. (4) The search hid a preselected detector. (5) An annotation's id
  ignored its note. (6) The page had its own limit for a late feed. (7) `/v1/actuals` had no age. (8) A timeout read
  like a refusal. (9) End now was two requests. (10) The advice depended on the horizon. (11) Fixed texts, a modal form,
  and a headline that counted only deviations.
- **Fix.** (3) The operator sees current declarations, and a reader "Forecast as closed". (4) Declare selects nothing, a
  selected detector stays visible, and the result names the roads. (5) The id covers the note. (6) The page follows the
  problem `feed_stopped`. (7) `ages_s`. (8) The page says that the change may still take effect. (9) One request with
  `replaces`. (10) It depends on the origin. (11) Other years are named, the form closes at sign-out, the text fits
  every target, and the headline counts roads flagged `undecided` or `disrupted`. A night incident that screening cannot
  tell from noise stays under the documented floor of 180 veh/h.
- **Test.** `tests/api/test_dashboard_annotations.py`, and for (6) `tests/api/test_dashboard.py`

# SW1: while a site switched to qualified ids, confirmed posts missed the forecasts

State: fixed

Found by the independent tester `serving-review`, a model: a delay of 6.9 s. A regression of PA2's fix, in no release.

**Cause.** Posts were stored under the new ids, which the served history does not know.

**Fix.** While a manifest that renames a detector is not applied, posts are parsed with the running one, as before. A detector that the same
manifest adds is unknown until then.

**Test.** `test_posts_keep_the_ids_of_the_served_history`.

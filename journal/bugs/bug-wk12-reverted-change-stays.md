# WK12: A reverted change of links or detectors leaves traces

State: fixed

Found by the independent testers `blocks` and `uptime`, models. Closed roads were forecast as open, and the history stayed in anonymous memory.

**Cause.** Preparing a configuration set the links and the saving method of the blocks in use.

**Fix.** One loader lasts as long as the worker. A block gets its links when the configuration is adopted, and is screened afterward. Prepared blocks have files of their own.

**Cost.** For some seconds per block, the model has the new links and the screening the old ones.

**Test.** tests/worker/test_runtime.py: `test_reverted_change_of_the_links_leaves_the_screening_as_it_was`. The script is `blocks/reverted_links_stay.py`.

# PS9: A validator hides later pages, or another document

State: fixed

Found by the independent tester `sources`, a model. 100 of 500 readings were stored behind a first page that got 304. The tester `review` found the same after a redirect.

**Cause.** Validators were not bound to their URL, and a 304 ended the poll.

**Fix.** A validator goes only to the URL that gave it. A 304 with a next link causes a full request, and so does every tenth minute, since a 304 may omit the link.

**Cost.** One download of an unchanged document per 10 minutes or 10 polls.

**Test.** tests/sources/test_pages.py: `test_validator_of_the_first_page_hides_no_later_page` and `test_validator_goes_only_to_its_own_url`.

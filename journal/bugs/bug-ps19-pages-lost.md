# PS19: Valid `Link` headers and page placeholders lose pages

State: fixed

Found by the independent tester `public`, a model. 2 of 4 readings were stored. A link on an empty page was followed 500 times, and the tester `sources` found that a header's placeholder never advanced.

**Cause.** httpx splits a link at each semicolon. The headers were built once per poll.

**Fix.** The header is read by RFC 8288, headers are built for each page, and links end after 10 empty pages. A page token is escaped for its body.

**Cost.** A feed that links from every page gets 10 requests for empty ones.

**Test.** tests/sources/test_pages.py: `test_next_link_is_found`.

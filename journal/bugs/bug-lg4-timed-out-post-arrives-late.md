# LG4: a post that had timed out overwrote a correction at the same server

State: fixed

Found by the independent tester `scale`, a model, after a link outage and over a slow link. It has the cause, the fix and the tests of
[CN1](bug-cn1-abandoned-post-overwrites-correction.md).

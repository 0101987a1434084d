# QO1: A replica's own transfer throttles clients that do not use its uplink

State: partly fixed

Found by the independent tester `surge`, a model (`surge/snapshot_throttles_local_clients.py`). During a snapshot at 5 Mbit/s, local clients fell from 877 to 72 answers a second.

**Cause.** The window for responses follows the delay on the way to the other voters, whoever causes it.

**Fix.** A snapshot is [paced](../paced-links.md) to a delay of 0.03 s, at which that window still grows. The clients then got 835 to 928 answers a second. Pacing it like entries, at 0.2 s, left them 93.

**Cost.** While clients saturate the uplink, a snapshot sends only 32 KB per round trip.

**Open.** A large post's entries still slow such clients while they are sent. With the snapshot's delay, clients that do use the uplink would displace the steps.

**Test.** tests/replica/test_paced_writer.py: `test_transfer_lets_the_window_of_clients_grow`, whose second case is expected to fail.

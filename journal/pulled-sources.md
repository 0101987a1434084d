# Pulled sources

## The problem

Real feeds are pulled, and repeat their records in every poll. Posting each poll would undo an operator's correction within a minute. A record of
what the source has already sent must be as durable as the readings, and must reach every replica and every backup.

## Where that record lives

These options were compared by their failure cases. Only the chosen one was built.

| Option | Result |
|---|---|
| A file or the memory of the source's process | It is lost in a failover, and a crash between the two writes loses or repeats a poll. |
| An idempotency key per document | One new record changes the document, and all old ones are written again. |
| A source only fills gaps | A source's own revisions are lost, and many feeds revise their last minutes. |
| A cursor: only times after the newest one | The same, and late detectors are lost. |
| A further kind of layer in each chunk | It needs no new record type, but every chunk of a pulled feed would leave the cheap path of appended rows. |
| A record of the reading store per chunk, period and source (chosen) | It is written in the transaction of the readings. Replication, snapshots and backups copy it unchanged. Retention, salvage and restore each needed a few lines. |

The worker compares a poll with the record before it proposes an operation, so an unchanged poll writes nothing to any log. The state machine compares again,
which makes a repeated or delayed operation harmless. `tests/sources/test_repeated_values.py` checks random pulls, revisions, corrections, deletions and undos
against a model, through restarts, restores and salvages.

Three details came from counterexamples:

- Values are compared per quantity. Otherwise a revised speed would bring back the flow that the operator has corrected.
- A pull sends parts and never their sums. If two polls each had one part and a third had both, the sum would look new and replace a correction.
- Each value has a source time. A directory may hold a file with 10 and a later one with 11. Reading both again after a restart would look like two revisions.

The first value that a source sends replaces a stored one, as a post does. Keeping the stored one would hide the feed behind any imported or synthetic history.

## The process

The worker starts the process, because it knows whether it is the trainer, and owns the `ReadingService`. The process has no state on disk. `{{since}}` and the
order of a directory's files come from the store's record, and an MQTT broker keeps the unacknowledged messages.

httpx has no limit for a whole request, and a reply that trickles never reaches a read timeout. So each poll runs under one asyncio timeout. Redirects are followed by hand,
since httpx removes only `Authorization` for another host, and keeps a header such as `X-API-Key`.

A problem quotes neither the reply nor a library's message. Redaction was rejected for that: a message quotes only the first 80 characters of a value, and may cut a secret in
half. A read token must not see a reading either.

## Faults on real processes

One run each, with 1 and with 3 replicas, pulled 30-second parts from a URL with `{{since}}`, a directory and Mosquitto at once. It killed the site or the trainer 4 times, the
worker twice and the source processes twice, and the URL failed for 4 s twice. Every replica ended with exactly the 435 and 456 expected sums, and no reading was overwritten. A minute
that had been deleted stayed deleted, at the single site also after a restore.

## Limits

These are the limits of 0.7.0. [source-state.md](source-state.md) ends the second and the third, and [KJ11](bugs/bug-kj11-url-is-not-polled-while-writes-fail.md) narrows the last.

- The record doubles the disk space of pulled readings, and each write replaces one [segment](bugs/feeds-review.md#the-record-of-pulled-values) of it.
- The source time of a URL or a message is the trainer's clock. After a failover to a clock that is behind by t seconds, a revision of a value under t seconds old waits for the next changed document.
- If the acknowledgments of two stored MQTT messages are lost, and the second revised the first, their repetition counts as two revisions.
- While the readings cannot be stored, the source does not poll. A feed without history loses that time.

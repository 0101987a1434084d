# Each replica has its own key

## Problem

All replicas shared `replication.pem`, so a removed replica's directory could pose as any member (TL11). Two constraints made that look unfixable: a
replica that is down at a removal must rejoin, and one that was absent must accept a trainer that was added meanwhile.

## Options

| Option | Verdict |
|---|---|
| A new shared key at each removal | It locks out every replica that is down. |
| A certificate authority | Any replica must be able to add one, so the removed replica has had the authority's key. |
| Pin the members' keys, and accept unknown names | The removed replica invents a name and sends entries of a high epoch. |
| Pin the members' keys, and refuse unknown names | An absent replica never accepts a new trainer. |
| Sign a challenge inside the existing TLS connection | Python offers no channel binding that is defined for TLS 1.3, so the removed replica could relay it. |
| **Pin the keys in the log, and accept an unknown name by a chain of signatures from a known member** | Chosen |

A replica learns of a removal only after the keys that were registered before it. So whatever prefix of the log it knows, each present member either
is known or descends from one that it still counts as a member. `tests/site/test_replica_keys.py` checks that for every prefix of random histories, and
that no chain from a removed key passes.

The registry is a document, and no field of the group. It thus needed no new entry or message, arrives with the access lease, and survives the loss of `state/`.
Python's `ssl` cannot accept an unknown self-signed client certificate, so the key of `replication.pem` still signs every certificate, as a first filter only.

## Limits

An upgraded site trusts the first key that each member registers, since nothing else distinguishes its replicas. A replica that has not learned of a removal
accepts the removed key. A directory image from before the upgrade has no key, and is refused once that replica has registered one. The removed directory
still has the peer key and the tokens.

## The status without a lease

Such a replica cannot know which tokens were revoked (RP22), so it answers none. Serving only `splitcast_serving 0` was considered, but a failed scrape already
fires the critical alert `SplitcastSiteDown`. `site doctor` gets the whole status on the replication port, where the key in the directory is the credential.

# Review of signed membership

An independent review read the registrar, the relay and the poller, and tried them on real processes. Each fault below had a test that failed first.

## A slow mirror stopped all revisions

Mirrors were polled in turn. Only the body had a total time limit, and a socket's timeout starts again with each byte. A mirror that sent its header byte by
byte therefore held the poll forever, although the registrar answered, and a removed member kept receiving embeddings. The site said "a poll does not end".

A deadline alone would still add 90 s per slow mirror to the poll, and again to the refresh. So each mirror now has its own download, a poll waits 3 s for
them, and a later poll takes a late answer. The refresh skips the mirrors that have not answered, and applies each file as it arrives. It does wait for all the
others: with a short grace period, a fast mirror that is behind would win against a slow one that is current.

## A crash of the registrar between its two writes

The state was written before the manifest, so that no invitation could stay open. A crash or a full disk between the writes had three effects:

- The invitation was used up, and its owner got the refusal that the manual calls the sign of a theft.
- The pending links and edges of other sites that this batch had completed were in neither file.
- `card_revisions` named a revision that did not exist, so every later request of that site was refused as a replay.

Now the manifest is the commit point. An invitation counts only while its site has no certificate in the manifest, and one repeatable function deletes the
invitations of members and adds their links, in a normal batch and after a crash. A lost `card_revisions` entry admits no replay, since the preceding entry
already exceeds the revision of every earlier accepted request. A write-ahead copy of the batch was rejected, because `region` commands may change the
manifest while the registrar is down.

## Smaller faults

- `region remove` left the site's open invitation, as after `revoke` and `invite`, so the removed operator could enroll again. `remove` and `revoke` now cancel it.
- `region rotate-key --stolen` left all invitations open. Such a site was enrolled, but could not join, since its invitation named the old key.
- A site restored from before a move had the digest of its old card. `site update` with the old address printed "The card is published" and sent nothing.
  A command now always sends the card. The running site does not, since that would undo a move without being asked.
- A site restored from before a rotation was told to have its retired key added again, and asked for consent to a removed neighbor.

## What held

| Tried on real processes | Result |
|---|---|
| Four sites that 0.6.0 created and ran adopt a registrar | All were `joint` after each join |
| A move to another port, with a restart, which closes the old one | `joint` after 2.4 s, with a poll interval of 1 s |
| Rotation at a follower of an outbound-only site with 3 replicas, through a proxy and a relay | The neighbor was `joint` in 200 of 200 samples |
| A restore from before a removal | The removed site was gone from the status once the site was `joint` |

A wrong guess: an endorsement whose PEM text the fingerprint and the signature check decode differently. `compute_fingerprint` accepts only the canonical text.

## Left

- **A withheld revision.** The registrar renews signatures by itself, so its default validity is now 4 days. Each site then runs one refresh in 2 days, and a
  registrar may be down for 2 days before any site reports `manifest_expired`. `region publish` keeps 90 days, since a person runs it.
- **TLS to the relay.** A second TLS layer adds 22 bytes to each frame and a second handshake. `FRAME_OVERHEAD` and `TLS_HANDSHAKE_COST`, on which P7 rests,
  would have to depend on the route, and the fault checks would have to be repeated in the NAT namespaces.
- **Enrollment at 4,000 sites** takes 7.5 CPU seconds of the registrar. In a profile, 56% is the TOML encoder, 26% the excerpts and 8% the change itself.
  All three are linear, so a constant cost needs a manifest that is stored per site. `rtoml.dumps` encodes in 0.4 s instead of 2.6 s. It was not
  adopted: it changes the layout of a file that people edit, and the cost would still grow.

# Signed revisions, the registrar and the relay

## The problem

Membership ran on files exchanged by hand: 9 commands by 8 parties for a moved address, and 30 for a stolen key. The manifest was unsigned. A removed operator kept receiving embeddings until
each neighbor acted ([SV11](bugs/bug-sv11-removed-operator-keeps-receiving.md)). Two sites without an inbound port could not be neighbors. `region add` rebuilt the manifest once per card, and had not
finished 4,000 cards after 169 s.

## python-tuf, or our own files

| | python-tuf 7.1 | Our files |
|---|---|---|
| Anonymous memory of the imports, beyond `ssl` and `json` | 11.6 MB (`tuf.ngclient`, with securesystemslib, urllib3 and cryptography) | 2.8 MB (`urllib.request`), and only at a site that follows revisions |
| Requests per poll | Root and timestamp. After any change in the region, also snapshot and targets, which list every site or every hash bin. | One conditional GET |
| A revision that does not concern a site | New metadata to fetch and verify | The file is not rewritten: 304 |
| Expiry | The client refuses expired metadata | Warns |
| Trusted state | A directory per client | One document, which a replicated site commits to its log |

The memory was measured; the other rows follow from TUF's specification. The last three rows contradict the design, so we copied TUF's ideas instead: a chain of root keys, each signed by its
predecessor; monotonic versions; an expiry; and a signature over the stored bytes, which needs no canonical JSON. The cryptography is Ed25519 from `cryptography`. The format takes 140 lines.

We gave up TUF's snapshot role and thresholds. A mirror can therefore freeze one site's file until it expires, and one key signs everything. Consent limits what that key can do, as in Tailnet Lock.

## Decisions

- **The server only hashes.** Its thread streams each poll's body through SHA-256, and starts a process only if the digest differs from the applied one. That process runs `edit_site`, as a command does,
  so replicated sites need no code of their own. It costs about 0.8 CPU s per change. Verifying in the server would keep `cryptography` (2.1 MB anonymous, 8 MB resident) and the editing code loaded.
- **`If-Modified-Since` needs an old file.** `Last-Modified` has whole seconds, so a second publication within one second would be missed for good. The poller uses it only if the file was 2 s old.
- **An excerpt keeps its revision number** until a revision concerns it. So the neighbors' numbers in the Hello prove nothing at a site that follows revisions, and it reports no `manifest_outdated`.
- **Removals apply even if the rest is refused.** Otherwise an unrelated mismatch of the site's own card would keep a removed member connected.
- **`--yes` is no policy.** It approves the present recipients only. The policy has its own option.
- **A revocation withdraws all of a site's keys.** A thief can endorse another key, so the maintainer cannot tell which one is genuine.
- **A new `--trust` resets the revision,** since a thief of the maintainer's key can sign revision 2^32 - 1.
- **An invitation is a private key.** The request is signed with it, so plain HTTP does not reveal it, and the registrar stores only the public half.
- **A card request names the site's revision,** and must not be older than its last accepted card. That stops a replay without a clock or a counter at the site.
- **Only an enrollment completes a pending link.** Otherwise a member could gain a neighbor by listing a detector of a site that has not enrolled yet.

## The relay

| Option | Verdict |
|---|---|
| One end parks a connection at each relay | Rejected on paper: it needs keepalives against NAT timeouts, which the byte budget must cover, and a second kind of connection in the state machine. |
| One multiplexed connection per site, as in DERP | Rejected on paper: `TCP_INFO` could no longer meter an edge, and one slow edge would block the others. |
| **Both ends dial, and the relay pairs them** | Chosen. Waiting at a relay is an ordinary attempt with its deadline and its charge, so the state machine gained only one attribute and one method. |

Both ends dial every route at once, and the TLS client lets only the first route that gets through carry the handshake. With two handshakes, each end could keep the one that the other closes.
The relay acknowledges frames itself, so "one frame in flight" no longer limits a backlog. It therefore ends a pair after 5 s without an acknowledgment, and the echoed clock rejects what is late.
The proxy comes from `https_proxy`, not from `site.toml`: it belongs to the machine, and replicas share their settings.

The exchange with the relay is not TLS, so a firewall that inspects port 443 blocks it. An outer TLS layer would add about 22 bytes per frame, and a certificate for each relay. It is not built.

## Measurements, and what went wrong

`python -m verification.alliance` ran at a load average of 26 to 82 on 32 cores.

| Run | Forecasts that lack an edge of the changed site: move, rotation, rotation behind NAT |
|---|---|
| 15 sites, wire format 5 | 50, 53, 68. Each revision replaced the engine, and closed every connection whose Hello had the old revision. |
| 15 sites, wire format 6, which keeps the engine | 0, 0, 0 |
| 100 sites, wire format 6 | 0, 0, 0 |

One kind of edge is still closed by a rotation: a direct one from an outbound-only site to the site that rotates, which cannot dial it. The outbound-only end closes it when the old
certificate is withdrawn, and dials again at once, within the staleness bound. A relay's loss takes 9.3 to 9.7 s, of which 5 s are the timeout for silence.

`region add` of 4,000 cards with 208,000 links took 18.4 CPU s once it was linear, 14.3 s after the link reader stopped matching every column pattern against every row, and 11.2 s without garbage collection.
The largest remaining part is the TOML encoder. The registrar runs that for each revision too, so `site enroll` waits 8.5 s at 4,000 sites. To make that constant, the registrar would have to append changes to a log, and
rewrite the manifest later. That is not built, since the maintainer's commands edit the same file.

- The poller first had a permanent thread. That kept the server from [forking a replacement worker](worker-restarts.md), so each poll now has a new one.
- The first tests reserved a block of ports each until the end of their module, and exhausted the suite's 125 blocks.
- A restore reset the approvals but kept the policy, which would have approved a neighbor that was blocked after the backup. It now ends the policy.
- The registrar accepted a second certificate with an unknown key algorithm, whose parser raises no `ValueError`, and a host with a line break in its IPv6 zone. Neighbors apply a card
  without review, so the registrar now checks each certificate as they will use it.

With a budget of 8,000 bytes/s and 12 sites, the peaks were 10,413 bytes in 1 s and 67,082 in 10 s, against limits of 16,000 and 80,000. No forecast lacked an edge, and a relay's loss took up to 11.6 s.

# Membership without a trusted party

## Problem

The manifest is a file that somebody else edits, and it names who receives a site's embeddings. An
edit must not add a recipient, and no change may need a region-wide restart. The options below were
compared by reasoning and tests; none has a speed that matters.

## Who decides the recipients

| Option | Result |
|---|---|
| A region CA signs site certificates | Rejected: the CA's holder can issue itself any neighbor's identity. |
| The installed manifest is the approval | Rejected: copying a file over `region.toml` would add a recipient. |
| Approval by site id | Rejected: the maintainer can swap the certificate under an approved id. |
| Approval by (site id, certificate fingerprint) in the private `site.toml` | Chosen. The peers are the intersection of manifest and approvals, minus blocks. |

The manifest can do harm without adding a recipient. Cutting a site's detector list to one entry
would shrink the groups that its embeddings pool, so `site join` requires the list to equal the
site's own card. A changed `step_period_s` or `interval_s` would reinterpret saved steps and
readings, so it refuses those too. Road links are still taken on trust: they decide which detectors
share a group, but not how many.

## Certificates

Expiry adds nothing to a pinned certificate, and would let a wrong wall clock cut every edge, so
they are valid from 2000 to 9999. A one-step rotation would cut each edge until that neighbor's
operator acts, which can take days. Rotation therefore lists both certificates first and switches
keys afterward. The key and its certificate share one file, so the switch is one atomic rename.

## Diagnosis

The first plan for `site doctor` was to print the connection states of `/v1/status`. Only the end
that dials an edge learns why it fails: a rejected inbound certificate names no neighbor. The doctor
now probes each disconnected neighbor itself, with the site's TLS identity, and reads its `Hello`.
It sends none, so the neighbor never replaces a live connection with the probe.

## Topology files

Re-saving two small files in 129 ways found two kinds of silent misread in the first reader:
`12.000` in a decimal-comma file became 12 m, and `NORTH` beside `north` became a second site. The
first is now read by the convention of its column, and the second is an error. A file whose only
separator is one point before three digits is read as decimal.

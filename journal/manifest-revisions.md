# Learning that a manifest is outdated

## Problem
After `region remove`, a neighbor that did not join the new manifest kept sending embeddings to the removed operator,
and its doctor said ok.

## Options
- **Send the revision in the `Hello`, and warn if a neighbor's is higher.** Every revision would then spread: a site
  that joins makes its neighbors warn. One new detector would ask all 400 operators to act, and they would learn to
  ignore the warning.
- **Send the ids of removed sites.** The record would have no fixed size, and one neighbor could cut another's edge.
- **Chosen: also send `removal_revision`,** the last revision that removed a site, an edge or an identity. A newer
  manifest is `info`, and a warning only if the site has not joined that removal. Spreading is then intended, since it
  reaches a laggard by any path. A neighbor's claim causes only a message.

It costs 8 bytes per connection and wire format 3. Joining any revision now reconnects the site's edges once. A site
whose only neighbor is the removed operator learns nothing; `region health` shows it as needing `site join`.

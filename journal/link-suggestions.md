# Suggested links, and the health of a region

## Links
A maintainer of 400 sites had to type about 2,380 links between operators. Coordinates alone give no driving
direction, and the nearest foreign detector is often on the opposite carriageway. Each operator's own links do
give it, so `region suggest-links` pairs a detector without a successor with another site's detector without a
predecessor, by distance divided by the worse cosine to their headings.

`experiments/link_suggestions.py` removes the links between sites from a generated region:

| Region | Right | Suggested | True | CPU |
|---|---|---|---|---|
| 400 sites of 50 detectors | 2,384 | 2,384 | 2,384 | 0.4 s |
| Coordinates off by 30 m | 2,384 | 2,384 | 2,384 | 0.3 s |
| Coordinates off by 150 m | 2,308 | 2,368 | 2,384 | 0.4 s |
| Hubs, leaves and tiny sites | 1,615 | 1,748 | 2,376 | 0.3 s |
| No own links, so no direction | 437 | 1,192 | 2,384 | 1.2 s |
| 10 sites of 2,000 detectors | 36 | 36 | 36 | 0.3 s |

Generated roads are straight, so these figures are an upper bound; none of the real data sets here has
coordinates. A road that leaves a site at a junction, where its detector has another successor, is not found.

## Revision
A counter alone would tell every site to join after any change, and would miss an edit by hand. So a site
reports the revision, for people, and a digest of its excerpt, which `region health` compares with the excerpt
that the manifest gives now. It takes 1.2 s for 400 mock sites on loopback.

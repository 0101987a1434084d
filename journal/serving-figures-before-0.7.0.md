# Serving figures before 0.7.0

These sections were in docs/serving-performance.md at 4e66b3e4, from shared AMD EPYC VMs. The page now has only figures of the current code.

## One busy site

```sh
python -m benchmarks.busy_site --site-cpus 0-3 --client-cpus 4-11 throughput
python -m benchmarks.busy_site --site-cpus 0-3 --client-cpus 4-11 clients
python -m benchmarks.busy_site --site-cpus 0-3 --client-cpus 4-11 --detectors 20000 --neighbors 150 streams
```

This benchmark runs the real servers over HTTPS, beside a worker that publishes random forecasts. The small site has 50 detectors and 6 neighbors. The hub has 20,000
and 150, and each step changes three of its blocks and 200 scattered detectors. The figures are from three runs on an idle machine, except the small site's for `streams`.

| Command | Load | Small site | Hub |
|---|---|---|---|
| `throughput` | 256 clients saturate four cores. Thousands of requests/s | 156, 169, 168; nginx 160, 150, 161 | |
| `clients` | 20,000 connections send 20,000 requests/s, at the hub 1% of them for the whole site. No request failed. Cores used by four processes | 1.5-1.6 | 1.9 |
| | p99, ms, including the first requests of each process | 25, 11, 12 | 12, 12, 39; whole site 42, 68, 131 |
| | Memory of the four, MB | 535 | 600 |
| `streams` | 20,000 streams of 10 detectors each get an event. CPU time per event, µs | 24-25 | 62-80 |
| | Time until half of them have it; until all have, ms | | 177-216; 353-411 |

A step in which only the step numbers change costs a server of the hub under 0.1 ms. A changed block costs it 0.6 ms, or 1.3 ms if a client then asks for the whole site.
`python -m benchmarks.busy_site.publication_cost` measures that for each size of site.

## Many sites on one machine

Over HTTPS, the servers use 1.24-1.30 times the CPU time of one nginx process per site: 101-107 µs per request
against 79-85. That was measured with a region of 32 sites at 1,600 requests/s, half of them for a few detectors,
while nginx ran on the same cores. With 60 sites at 20,000 requests/s on 2 Xeon cores, both take 54 to 57 µs. Most of the time goes to waking a process whose data has left the CPU's caches.
This command makes the comparison for 400 sites, in alternating runs:

```sh
python -m benchmarks.serving_cost --https --site-cpus 0-7 --client-cpus 8-11
```

## HTTPS on one core

Keep connections open, because a new one costs about as much as 23 responses. An idle connection uses 19 KB.

The clients in this measurement offer the P-384 key exchange first, whose cryptography costs nine times that of X25519.
A site asks such clients for X25519. "Tuned nginx" is configured to do the same.

| `python -m benchmarks.hot_site --https cost` | splitcast | nginx | Tuned nginx |
|---|---|---|---|
| CPU time per response on an open connection, µs | 41-47 | 33-38 | 33-37 |
| CPU time per new connection, ms | 0.92-1.13 | 2.6-2.9 | 0.65-0.77 |

## Heavy clients

`python -m benchmarks.heavy_clients` sends 1,000 requests/s to a site with 2,000 detectors on one core, while another
client adds the load in the first column. The table gives the 99th percentile of the latency (p99) of the steady
requests, from one run each. No request failed.

| Other client | p99 with `--replicas 1`, ms | p99 with 3 replicas, ms |
|---|---|---|
| None | 3.0 | 12.7 |
| It posts eight bodies of 8 MB | 2.6 | 14.5 |
| It reads 1,000 event streams with nine different queries | 15.1 | 26.3 |

A replicated site is slower because the server of its training replica compresses and encrypts each training step for
the other replicas, on the thread that answers requests.

## One-core machines

Here 40 sites ran over HTTPS on eight one-core machines. Each machine also ran one tuned nginx
(`python -m benchmarks.load_generator.nginx_control REGION --groups X25519:prime256v1`), and the sites kept training
during its runs. The [load generator](../docs/testing.md) alternated between the two, with `--subset-fraction 0 --timeout 1`.

| Load | splitcast: errors | p99, ms | Tuned nginx: errors | p99, ms |
|---|---|---|---|---|
| One site with 25 neighbors gets 1,500 requests/s for 8 s, a fifth of them on new connections | 0 | 295-352 | 0 | 295-326 |
| All sites share 2,000 requests/s for 15 s, and 2,000 more requests in the first 4 s of a minute | 0 | 112-134 | 0 | 114-121 |

The generator sent most requests over 1 ms late, so these latencies include its own delays. In the first run after the
sites had started, which is not in the table, 2.1% of the requests of the second load failed.
Give a site that saturates its machine a second core or [replicas](../docs/replicas.md).

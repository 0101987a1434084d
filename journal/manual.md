# The manual, and the review of 0.4.0

## Problem

The docs of 0.3.0 had 21,500 words by `wc -w`, 14 commit hashes and four memory figures, and 7 of 17 pages
were about testing. The new features had brought them to 24,700.

## Decisions

| Option | Result |
|---|---|
| Keep every table, and shorten the sentences | Rejected: most words were in tables that repeat `--help`, `/openapi.json` and the metrics' `HELP` lines. |
| Leave those to the program, and keep the names, limits and reasons | Chosen. |
| A page per test tool | Merged into testing.md. The results of 0.3.0 are in release-0.3.0-measurements.md. |
| One page for operators | Split into a path (operations.md) and a reference (configuration.md). |

`tests/test_documentation.py` checks links, commands and options. It cannot check examples: running them by hand
found that the `curl` example for annotations got a 400.

## Found by the review

| Defect | Found by | Fix |
|---|---|---|
| A replica whose snapshot took over 30 s to copy never caught up | Reading | Keep-alive frames |
| A failed `unlink` stopped all later snapshot transfers | Reading | `finally` |
| `replica add` copied `https = "never"` from a loopback API to a public one | Reading | It uses `auto` there |
| Annotations and commands had three time parsers, and one needed seconds | The manual's example | One parser |
| `websockets` was installed by hand, and not locked | A fresh clone | Locked |
| A dashboard test clicked the map before the forecast reordered it | Two cores | It waits for the forecast |
| A backup test failed under `nohup`, whose ignored SIGHUP is inherited | The first CI run | `tests/conftest.py` |
| The broken build `readings-in-log` no longer applied | Counting its matches | Repaired, with a test for all builds |
| The broken build `no-budget` had become legal: 97,128 bytes in 10 s against 100,000 | Running it | A budget of 8 KB/s |

## Left

- `transport/machine.py` (416 lines) and `engine/engine.py` (382) are the largest files. Each is one state machine.
- Against h11's one table of states: connections have one, but recovery flags are still in several engine modules.
- The stores' `load` and `save`, and a few other one-word methods, keep their names.

## Readable again

Cutting had left table cells such as "Readings are ahead of the clock; readings arrive at a multiple of the interval" for two
codes, and terms that no page defined (profile, window, edge, incarnation, marker). Each page now begins a task with an example,
defines its terms in bold, and gives each code its own sentence. The 14 rewritten pages grew from 8,500 to 10,500 words by
`wc -w`. A glossary page was rejected, because a reader who arrives from an error message reads one page.

# One list of problems

In 0.3.0 the status, the doctor and the alert rules each had their own conditions. A stopped feed was
in two of them, and a slow disk in none.

| Question | Options | Choice |
|---|---|---|
| Where conditions live | A rule per condition in Prometheus; the site | The site. One generic alert carries the code and severity as labels, so a new problem needs no new rule. Rules remain for what needs hours of history or a dead site. |
| `problems` in the status | Objects; strings | Strings as before, with `problem_details` beside them. `info` stays out, since clients treat a non-empty list as a fault. |
| When a feed has stopped | A fixed 30 minutes; a fixed 5 | Three times its median delay, within those limits. In the tests a prompt feed is reported after 6 minutes, one that is 2-8 minutes late after 16, and a 15-minute batch feed after 31, none of them falsely. |

Two first choices were wrong, and a running region showed both. One stuck detector was a warning, so
a healthy synthetic site failed the doctor; it now takes a third of the detectors. And a site whose
flushes were delayed by 2.5 s (`strace -e inject=fdatasync:delay_enter=`) rightly reported `slow_disk`
after 15 s, but also blamed all neighbors as stale, because it read their frames late.

The saturation alert compared the traffic with 85% of the budget, while the bucket refills at 86%. It
now needs dropped messages and half of the budget. The promtool tests take their series from the rendered
metrics, so that a renamed metric fails them.

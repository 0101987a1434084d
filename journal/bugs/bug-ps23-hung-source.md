# PS23: A hung source process is neither replaced nor reported

State: fixed

Found by the independent tester `review`, a model. After SIGSTOP, no reading and no problem came for 45 s.

**Cause.** The worker waited for its messages without a deadline.

**Fix.** The worker replaces a process whose main thread neither reports nor computes for twice `--timeout` plus 20 s beyond its announced sleep, or that computes for an hour without a report.

**Cost.** One message per poll.

**Test.** tests/end_to_end/test_pulled_sources.py: `test_hung_process_is_reported_and_replaced`.

# NW11: an expired certificate, readings from 1970 and a site without readings looked healthy

State: fixed

| Condition | Now | Why so |
|---|---|---|
| The HTTPS certificate expires | `certificate_expiring`, then `certificate_expired` | The warning starts 14 days or a fifth of the lifetime before, whichever is shorter, so that a short-lived certificate that is renewed on time raises none. The dates are read from the DER bytes, since a running site does not import `cryptography`. |
| A post has readings from 1970 | `readings_misdated`, for 15 minutes | Posting history is allowed, so age proves nothing. Clocks reset to 1970, 1980 or 2000, so the limit is 2001. The readings are still stored. |
| The site has no readings | `/readyz` answers 503 | HAProxy sends posts only to ready replicas, and the feeder waits for readiness, so neither could deliver a first reading. Both now ask `/readyz?exclude=readings`. |

The tests are in tests/end_to_end/test_site_health.py.

# TC5: HAProxy does not start without /etc/resolv.conf

State: open, attempt failed

Found by the independent tester `tool-changes`, a model.

- **Symptom:** "failed to open /etc/resolv.conf", although every replica is an IP address. A regression of OU11. An empty file is enough.
- **Cause:** `parse-resolv-conf` is fatal without the file.
- **Attempt:** with HAProxy 2.6's implicit `default` resolvers, the start fails with "unable to find required resolvers". OU11's fix stays,
  since its bug took only one dead replica.
- **Test:** `test_proxy_starts_without_resolv_conf` in tests/deploy/test_haproxy.py, which is expected to fail.

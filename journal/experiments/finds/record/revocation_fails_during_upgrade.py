"""QR1: The new `site revoke-token` fails at a replicated site that still runs release 0.7.0.

--control uses a site without replicas.
"""

from support import IS_CONTROL, NEW_PROGRAM, OLD_PROGRAM, run_test, start_servers


def test_revocation(region):
    (site,) = region.create_sites("a", OLD_PROGRAM)
    start_servers([site])
    if not IS_CONTROL:
        site.add_replica()
    token = site.run_command("add-token", "partner").stdout.split()[0]
    result = site.run_command("revoke-token", "partner", program=NEW_PROGRAM, check=False)
    status, _ = site.send_request("/v1/forecast", token=token)
    return status != 401, f"the token gets {status} after: {result.output or 'no output'}"


run_test(test_revocation)

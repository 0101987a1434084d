"""QH8: `region revoke` forgets the key from which a copy of the site has rotated.

A copy of the directory of `a` rotates its key. After `region revoke`, the operator enrolls again
without `rotate-certificate --stolen`. With --control, the copy does not rotate.
"""

import shutil

from support import IS_CONTROL, Site, run_test


def test(region):
    region.create_manifest([("a", "b")])
    region.start_registrar()
    first, second = Site(region, "a"), Site(region, "b")
    for site in (first, second):
        site.enroll("--accept-neighbors")
    [stolen] = second.read_file("site.toml")["approved_fingerprints"]["a"]
    copy = Site(region, "a", directory=shutil.copytree(first.directory, region.directory / "copy"))
    if not IS_CONTROL:
        copy.run_command("rotate-certificate")
        copy.run_command("rotate-certificate", "--finish")
    region.run_command("revoke", "a")
    second.run_command("refresh")
    result = first.run_command("enroll", region.invite_site("a"), "--yes", check=False)
    second.run_command("refresh")
    is_approved = stolen in second.read_file("site.toml")["approved_fingerprints"].get("a", [])
    return is_approved, f"b approves the stolen key: {is_approved}; {result.output[-120:]}"


run_test(test)

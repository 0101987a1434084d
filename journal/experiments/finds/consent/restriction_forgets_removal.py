"""QH7: a restored registrar undoes a removal that a site has applied without writing site.toml.

The site.toml of `a` has a typing error while the maintainer removes `b`. The registrar is then
restored from a copy that precedes the removal. Site `a` has no policy.
With --control, its site.toml stays valid.
"""

import shutil
import time

from support import IS_CONTROL, Site, run_test, wait_until

FILE_NAMES = "region.toml", "region.registrar.json", "region.maintainer-key"


def test(region):
    region.create_manifest([("a", "b")])
    region.start_registrar()
    sites = first, second = Site(region, "a"), Site(region, "b")
    for site in sites:
        site.enroll("--poll-interval", 0.5, "--accept-neighbors" if site is second else "--yes")
        site.import_history()
    first.run_command("refresh")
    first.run_command("approve", "--yes")
    # The removed site does not cooperate, and keeps its manifest.
    shutil.copy(region.manifest_path, manifest_path := region.directory / "copy.toml")
    second.run_command("join", manifest_path, "--stop-following", "--yes")
    for site in sites:
        site.start_process()
    second.wait_for_neighbors("a")
    backup = {name: (region.maintainer_directory / name).read_bytes() for name in FILE_NAMES}
    path = first.directory / "site.toml"
    if not IS_CONTROL:
        path.write_text(path.read_text().replace('"partial"', '"partail"'))
    region.run_command("remove", "b")
    wait_until(lambda: not second.count_embeddings("a", 3), 40, "the removal")

    region.stop_process(region.registrar)
    shutil.rmtree(region.public_directory)
    for name, content in backup.items():
        (region.maintainer_directory / name).write_bytes(content)
    region.start_registrar()
    time.sleep(10)
    counts = [second.count_embeddings("a")]
    path.write_text(path.read_text().replace('"partail"', '"partial"'))
    time.sleep(15)
    counts.append(second.count_embeddings("a"))
    return any(counts), f"embeddings in 5 s at b, before and after the repair: {counts}"


run_test(test)

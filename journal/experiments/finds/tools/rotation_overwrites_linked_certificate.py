"""QC9: `site rotate-api-certificate` overwrites a linked certificate's target, but not its key's.

Two sites link to one HTTPS certificate. --control gives each of them a copy.
"""

import shutil

from support import IS_CONTROL, create_region, run_script, wait_until

NAMES = ("api-certificate.pem", "api-key.pem")


def check_other_site(directory):
    _, (first, second) = create_region(directory, 2)
    for name in NAMES:
        shutil.copy(first.directory / name, directory / name)
        for site in (first, second):
            (path := site.directory / name).unlink()
            if IS_CONTROL:
                shutil.copy(directory / name, path)
            else:
                path.symlink_to(directory / name)
    settings = second.directory / "site.toml"
    settings.write_text(settings.read_text().replace('https = "auto"', 'https = "always"'))
    expected = [(directory / name).read_bytes() for name in NAMES]
    first.run_command("rotate-api-certificate")
    changed = [name for name in NAMES if (directory / name).read_bytes() not in expected]
    second.start(wait=False)
    wait_until(second.process.poll, 8, check=False)
    return bool(changed), (
        f"overwritten shared files: {changed}; the other site exits with {second.process.poll()}"
    )


run_script(check_other_site)

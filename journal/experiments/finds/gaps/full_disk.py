"""QT16: after a restart on a full disk, a feed without history is not polled. It needs root."""

import contextlib
import threading
import time

from support import base, pulls

base.enter_namespaces()
base.run_tool("ip", "link", "set", "lo", "up")


def fill_disk(path, is_done):
    """Take any space that becomes free, like another program's growing log."""
    with path.open("wb", 0) as file:
        while not is_done.wait(0.005):
            with contextlib.suppress(OSError):
                while file.write(bytes(4096)):
                    pass


def check_polls(region, is_restarted=False):
    """Each 2 s, the feed replaces its only row by the next one."""

    def answer_request(handler):
        index = int((time.monotonic() - start_time) / 2)
        base.send_response(handler, base.format_csv({(start + 60 * index, "a"): 5}))

    base.run_tool("mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", region.root)
    region.cleanups.append(lambda: base.run_tool("umount", "-l", region.root))
    site, start, start_time = (
        region.create_site("a"),
        base.get_past_time(6 * 3600),
        time.monotonic(),
    )
    url = region.start_http_server(answer_request)
    site.save_source("feed", "--url", url, "--every", 1, "--source-interval", 60)
    site.start_and_wait()
    base.wait_until(site.export_flows, 30, "no reading is stored")
    is_done = threading.Event()
    filler = threading.Thread(target=fill_disk, args=(region.root / "filler", is_done))
    filler.start()
    time.sleep(5)
    if is_restarted:
        site.kill_process()
        site.start_and_wait()
    time.sleep(5)
    first = int((time.monotonic() - start_time) / 2) + 1
    time.sleep(40)
    last, problems = int((time.monotonic() - start_time) / 2), site.list_problems()
    is_done.set()
    filler.join()
    (region.root / "filler").unlink()
    flows = {(start + 60 * index, "a"): 5 for index in range(first, last)}
    base.wait_until(lambda: not pulls.count_missing(site, flows), 15, period_s=2)
    count = pulls.count_missing(site, flows)
    return count, f"{count} of {len(flows)} readings are missing; while full: {problems}"


def check_restart(region):
    """The site restarts on the full disk. In the control it keeps running."""
    return check_polls(region, not base.IS_CONTROL)


base.run_cases(check_restart)

"""QE11: a restore replays the backup's queued MQTT messages over revisions and corrections.

With --control, the backup is taken after the burst instead of during it.
"""

import time

from support import base, connect_publisher, correct_flows, count_missing

MESSAGE_COUNT = 4000


def replay_queue(region):
    site, start = region.create_site(), base.get_past_time(4 * 86400)
    region.start_broker(settings="max_queued_messages 0\n")
    site.save_source("loops", "--mqtt", f"mqtt://127.0.0.1:{base.BROKER_PORT}/t")
    site.start_and_wait()
    region.wait_for_subscriber()
    publisher, backup = connect_publisher(region), region.root / "backup.zip"
    first, revised, corrected = (
        {(start + 60 * i, "a"): flow for i in range(MESSAGE_COUNT)} for flow in (10.0, 11.0, 77.0)
    )
    for cell, flow in first.items():
        message = publisher.publish("t", base.format_csv({cell: flow}), qos=1)
    message.wait_for_publish(30)
    if base.IS_CONTROL:
        base.wait_until(lambda: not count_missing(site, first), 90, "the burst is not stored")
    base.run_command("site", "backup", site.directory, backup)
    base.wait_until(lambda: not count_missing(site, first), 90, "the burst is not stored")
    publisher.publish("t", base.format_csv(revised), qos=1)
    base.wait_until(lambda: not count_missing(site, revised), 30, "the revision is not stored")
    expected = revised | dict(list(corrected.items())[::2])
    correct_flows(site, expected)
    base.run_command("site", "restore", site.directory, backup, "--readings-only", check=False)
    site.kill_process()  # the source reads its queue at its next start, however late that is
    live = {(start, "b"): 5.0}
    publisher.publish("t", base.format_csv(live), qos=1).wait_for_publish(10)
    site.start_and_wait()
    base.wait_until(lambda: not count_missing(site, live), 60, "the live message is not stored")
    time.sleep(5)
    flows = site.export_flows()
    wrong = [flow for cell, flow in expected.items() if flows.get(cell) != flow]
    return wrong, f"{wrong.count(11)} revisions and {wrong.count(77)} corrections are 10 again"


base.run_cases(replay_queue)

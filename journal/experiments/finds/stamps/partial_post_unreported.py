"""QX5: A bulk post that ends at its deadline overwrites readings without a report.

Twelve clients each correct one detector's last 34 days. The control has two, which end in time.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import support

POST_COUNT = 2 if support.IS_CONTROL else 12


def check_reports():
    site, detector_ids = support.start_small_site()
    end = int(time.time()) // 60 * 60 - 600

    def post_month(detector_id):
        rows = ((x, detector_id, 11 + x % 7) for x in range(end - 34 * 86_400, end, 60))
        return site.send_request(support.POST_PATH, support.encode_rows(rows))[0]

    with ThreadPoolExecutor(POST_COUNT) as executor:
        statuses = list(executor.map(post_month, detector_ids[:POST_COUNT]))
    time.sleep(3)
    text = support.run_command("site", "changes", site.directory)
    changes = re.findall(r"(?m)^(\w+) .* post: .*\n.* ([\d,]+ readings overwritten)", text)
    unreported = [x for x in changes if x[0] not in site.read_log()]
    return bool(unreported), f"of {len(changes)} changes, {unreported} are unreported; {statuses}"


support.run_script(check_reports)

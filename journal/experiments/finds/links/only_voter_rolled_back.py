"""QS5: A site whose only voter is rolled back must continue from that state, and report it.

The site has one voter and one serving-only replica. Both directories return to a copy. In the
control, the second replica is a voter too.
"""

import shutil
import subprocess
import time

import support


def restart_replicas(servers, change_directory):
    for server in servers:
        server.process.terminate()
    for server in servers:
        server.process.wait()
        change_directory(server.directory)
    for server in servers:
        server.start_process("--servers", 1)


def copy_directory(directory):
    subprocess.run(["cp", "-a", "--sparse=always", directory, f"{directory}.old"], check=True)


def roll_back_directory(directory):
    shutil.rmtree(directory)
    shutil.move(f"{directory}.old", directory)


def check_rollback():
    site, _ = support.start_small_site("--no-history")
    options = ["--host", "127.0.0.1", "--base-port", support.BASE_PORT + 10]
    options += [] if support.IS_CONTROL else ["--serving-only"]
    support.run_command("replica", "add", site.directory, support.DIRECTORY / "r2", *options)
    servers = [site, support.Server(support.DIRECTORY / "r2")]
    servers[1].start_process("--servers", 1)
    for change_directory in copy_directory, roll_back_directory:
        support.wait_until(servers[1].list_detectors)
        time.sleep(3)
        restart_replicas(servers, change_directory)
    try:
        support.wait_until(site.list_detectors, 30)
    except TimeoutError:
        command = ["splitcast", "site", "doctor", site.directory]
        report = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        return True, f"the site answers 503 after 30 s: {' '.join(report.split())}"
    return False, "the site serves"


support.run_script(check_rollback)

"""Headless Firefox over WebDriver BiDi, with the few page methods that the dashboard tests use.

Playwright cannot drive Debian's Firefox ESR, and Debian has no geckodriver.
"""

import itertools
import json
import shutil
import subprocess
from contextlib import contextmanager

import pytest
from websockets.sync.client import connect

from tests.support.cluster import wait_until

TIMEOUT_S = 60


class FirefoxPage:
    def __init__(self, connection):
        self.errors = []
        self._connection, self._command_ids = connection, itertools.count()
        capabilities = {"alwaysMatch": {"acceptInsecureCerts": True}}
        self.send_command("session.new", capabilities=capabilities)
        self.send_command("session.subscribe", events=["log.entryAdded"])
        self.context = self.send_command("browsingContext.create", type="tab")["context"]

    def send_command(self, method, **parameters):
        command_id = next(self._command_ids)
        self._connection.send(
            json.dumps({"id": command_id, "method": method, "params": parameters})
        )
        while (message := json.loads(self._connection.recv(TIMEOUT_S))).get("id") != command_id:
            if message["params"]["level"] == "error":
                self.errors.append(message["params"]["text"])
        assert message["type"] == "success", message
        return message["result"]

    def goto(self, url):
        self.send_command(
            "browsingContext.navigate", context=self.context, url=url, wait="complete"
        )

    def reload(self):
        self.send_command("browsingContext.reload", context=self.context, wait="complete")

    def evaluate(self, expression):
        return self._evaluate_remote(expression).get("value")

    def click(self, selector):
        node = self._evaluate_remote(f"document.querySelector({json.dumps(selector)})")
        self.evaluate(f"document.querySelector({json.dumps(selector)}).scrollIntoView(false)")
        origin = {"type": "element", "element": {"sharedId": node["sharedId"]}}
        actions = [
            {"type": "pointerMove", "x": 0, "y": 0, "origin": origin},
            {"type": "pointerDown", "button": 0},
            {"type": "pointerUp", "button": 0},
        ]
        source = {"type": "pointer", "id": "mouse", "actions": actions}
        self.send_command("input.performActions", context=self.context, actions=[source])

    def _evaluate_remote(self, expression):
        target = {"context": self.context}
        reply = self.send_command(
            "script.evaluate", expression=expression, target=target, awaitPromise=False
        )
        assert reply["type"] == "success", reply
        return reply["result"]


@contextmanager
def open_firefox_page(profile_directory):
    """Yield a page, and fail if a script raised an error."""
    executable_path = shutil.which("firefox-esr") or pytest.skip("firefox-esr is not on PATH")
    profile_directory.mkdir()
    arguments = ["--headless", "--remote-debugging-port=0", "--profile", profile_directory]
    address_path = profile_directory / "WebDriverBiDiServer.json"
    with subprocess.Popen([executable_path, *arguments], stderr=subprocess.DEVNULL) as process:
        try:
            address = wait_until(lambda: address_path.exists() and address_path.read_text())
            url = "ws://{ws_host}:{ws_port}/session".format(**json.loads(address))
            with connect(url, proxy=None, max_size=None) as connection:
                page = FirefoxPage(connection)
                yield page
        finally:
            process.terminate()
    assert page.errors == []

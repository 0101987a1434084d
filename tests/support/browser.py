"""A headless Chromium page that fails on script errors, policy violations and outside requests."""

import shutil
from contextlib import contextmanager
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect, sync_playwright

TIMEOUT_MS = 60_000


@contextmanager
def open_page(**options):
    executable_path = shutil.which("chromium") or pytest.skip("chromium is not on PATH")
    expect.set_options(timeout=TIMEOUT_MS)
    errors, messages, hosts = [], [], set()
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable_path)
        context = browser.new_context(timezone_id="Asia/Tokyo", ignore_https_errors=True, **options)
        context.set_default_timeout(TIMEOUT_MS)
        context.on("weberror", lambda event: errors.append(event.error))
        context.on("console", lambda message: messages.append(message.text))
        context.on("request", lambda request: hosts.add(urlsplit(request.url).hostname))
        yield context.new_page()
        browser.close()
    assert errors == []
    assert [message for message in messages if "Failed to load resource" not in message] == []
    assert hosts == {"127.0.0.1"}

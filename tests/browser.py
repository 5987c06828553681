"""Headless Chromium, which reaches only the loopback address."""

import contextlib
import os
import shutil

import pytest
from selenium import webdriver

BROWSER_ARGUMENTS = (
    "--headless",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
)

needs_browser = pytest.mark.skipif(shutil.which("chromedriver") is None, reason="needs chromium and chromium-driver")


@contextlib.contextmanager
def open_browser(download_directory):
    options = webdriver.ChromeOptions()
    options.accept_insecure_certs = True
    for argument in (*BROWSER_ARGUMENTS, *(["--no-sandbox"] if os.geteuid() == 0 else [])):
        options.add_argument(argument)
    options.add_experimental_option("prefs", {"download.default_directory": str(download_directory)})
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as browser:
        browser.set_window_size(1280, 800)
        yield browser

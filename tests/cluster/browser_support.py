"""A headless Chromium for the web page's tests."""

import os
import shutil
from contextlib import contextmanager

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import WebDriverWait

FLAGS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
    "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", "--no-proxy-server",
    "--window-size=1280,1100", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost",
]


class Browser(webdriver.Chrome):
    def all(self, selector):
        return self.find_elements(By.CSS_SELECTOR, selector)

    def until(self, condition, message=""):
        wait = WebDriverWait(self, 60, 0.1, ignored_exceptions=[StaleElementReferenceException])
        return wait.until(lambda _: condition(), message)

    def find(self, selector, text=""):
        """Waits for a visible element that contains the text."""
        return self.until(
            lambda: next((each for each in self.all(selector) if each.is_displayed() and text in each.text), None),
            f"no {selector} shows {text!r}",
        )

    def errors(self):
        """Exceptions, breaches of the content security policy and failed requests, since the last call."""
        return [entry["message"] for entry in self.get_log("browser") if entry["level"] == "SEVERE"]


@contextmanager
def open_browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.accept_insecure_certs = True
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for flag in FLAGS + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    with Browser(service=Service(shutil.which("chromedriver")), options=options) as browser:
        yield browser

"""`lanternhall demo --web` in headless Chromium. Run as a module, it takes the docs' picture."""

import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness import PROGRAM, Loopback, wait_until

PEERS = 12
_FLAGS = """headless disable-gpu disable-quic no-first-run disable-background-networking
    disable-component-update disable-sync disable-dev-shm-usage hide-scrollbars
    window-size=1360,860""".split()
# One script reads all cards, so that they are of one moment.
_READ_CARDS = """return [...document.querySelectorAll(".peer")].map((card) => [
    ...[".name", ".generation", ".gap"].map((part) => card.querySelector(part).textContent),
    card.dataset.parent, [...card.classList]])"""


@dataclass(frozen=True)
class Demo:
    process: subprocess.Popen[bytes]
    url: str
    invite: str


@dataclass(frozen=True)
class Card:
    name: str
    generation: str
    gap: str
    parent: str
    marks: list[str]


class Page:
    def __init__(self, browser: Any) -> None:
        self.browser = browser

    def cards(self) -> dict[str, Card]:
        return {row[0]: Card(*row) for row in self.browser.execute_script(_READ_CARDS)}

    def count(self, selector: str) -> int:
        return len(self.browser.find_elements(By.CSS_SELECTOR, selector))

    def text(self, selector: str) -> str:
        element = self.browser.find_element(By.CSS_SELECTOR, selector)
        return str(element.get_attribute("textContent"))

    def press(self, selector: str) -> None:
        self.browser.find_element(By.CSS_SELECTOR, selector).send_keys(" ")

    def wait_for_tree(self, size: int) -> dict[str, Card]:
        """Waits until that many peers form one tree, and all of them hear the speaker."""

        def whole_tree() -> dict[str, Card]:
            cards = self.cards()
            tops = [card for card in cards.values() if card.parent not in cards]
            whole = len(cards) == size and len(tops) == 1 and "host" in tops[0].marks
            return cards if whole and not any("silent" in c.marks for c in cards.values()) else {}

        return wait_until(whole_tree, f"a tree of {size}")


@contextmanager
def web_demo() -> Iterator[Demo]:
    with Loopback() as loopback:
        process = loopback.spawn([PROGRAM, "demo", "--web"], stdout=subprocess.PIPE)
        assert process.stdout
        said = (process.stdout.readline() + process.stdout.readline()).decode()
        found = re.fullmatch(r"Open (\S+)\n.* join (\S+)\n", said)
        assert found, said
        try:
            yield Demo(process, *found.groups())
        finally:
            process.terminate()
            process.wait()


@contextmanager
def open_page(url: str) -> Iterator[Page]:
    options: Any = webdriver.ChromeOptions()
    options.binary_location = str(shutil.which("chromium"))
    for flag in _FLAGS + ["no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(f"--{flag}")
    service = Service(str(shutil.which("chromedriver")))
    with webdriver.Chrome(service=service, options=options) as browser:
        browser.get(url)
        yield Page(browser)


def photograph(path: str) -> None:
    with web_demo() as demo, open_page(demo.url) as page:
        page.wait_for_tree(PEERS)
        page.press("#add-fibre")
        page.press("#raise-loss")
        time.sleep(8)
        cards = page.wait_for_tree(PEERS + 1)
        relay = next(c.parent for c in cards.values() if c.parent and cards[c.parent].parent)
        page.press(f"[aria-label='Kill {relay}']")
        page.wait_for_tree(PEERS)
        time.sleep(2)
        page.browser.execute_script("document.activeElement.blur()")
        page.browser.save_screenshot(path)


if __name__ == "__main__":
    photograph(sys.argv[1])

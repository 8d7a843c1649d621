"""The page of `lanternhall demo --web`, over real peers."""

import json
import subprocess
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import PROGRAM, Loopback, wait_until
from tests.browser.page import PEERS, Card, Demo, Page, open_page, web_demo

MOST_PEERS = 24
ALL_IN_SIGHT_AND_APART = """
    const frame = document.querySelector("main").getBoundingClientRect();
    const cards = [...document.querySelectorAll(".peer")].map((c) => c.getBoundingClientRect());
    const within = (a, b) =>
        a.left >= b.left && a.right <= b.right && a.top >= b.top && a.bottom <= b.bottom;
    const overlap = (a, b) =>
        a !== b && a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
    return cards.every((a) => within(a, frame) && !cards.some((b) => overlap(a, b)));"""


@pytest.fixture
def demo() -> Iterator[Demo]:
    with web_demo() as running:
        yield running


@pytest.fixture
def page(demo: Demo) -> Iterator[Page]:
    with open_page(demo.url) as opened:
        yield opened
        assert opened.browser.get_log("browser") == []


def host_of(cards: dict[str, Card]) -> str:
    return next(name for name, card in cards.items() if "host" in card.marks)


def generation(card: Card) -> list[int]:
    return [int(part) for part in card.generation.removeprefix("gen ").split(".")]


def repairs(page: Page) -> int:
    return int(page.text("#summary").split()[-3].replace(",", ""))


def visit(loopback: Loopback, demo: Demo, name: str, folder: Path) -> subprocess.Popen[bytes]:
    join = [PROGRAM, "join", demo.invite, "--json", "--name", name, "--state-dir", folder]
    return loopback.spawn([*join, "--listen", "127.0.0.1:0"], subprocess.PIPE)


def test_it_draws_the_live_tree_and_its_buttons_act_on_the_call(page: Page) -> None:
    page.wait_for_tree(PEERS)
    wait_until(lambda: page.count("path.feed") == PEERS - 1, "a line to each parent")
    wait_until(lambda: page.count("path.standby") >= PEERS / 2, "standby links")
    before = page.wait_for_tree(PEERS)
    assert sum(card.gap.endswith(" ms") for card in before.values()) == PEERS - 1

    host = host_of(before)
    page.press("#kill-host")
    after = page.wait_for_tree(PEERS - 1)
    assert host not in after
    for orphan in (name for name, card in before.items() if card.parent == host):
        assert generation(after[orphan]) > generation(before[orphan])
    assert f"{host} is gone" in page.text("#news")

    page.press("#add-fibre")
    assert "fibre" in page.wait_for_tree(PEERS)

    page.press("[aria-label='Kill ivy']")
    assert "ivy" not in page.wait_for_tree(PEERS - 1)

    repaired = repairs(page)
    for button, percent in [("raise", 10), ("raise", 20), ("lower", 10)]:
        page.press(f"#{button}-loss")
        wait_until(lambda: page.text("#loss") == f"{percent}% loss", f"{percent}% loss")
    wait_until(lambda: repairs(page) > repaired + 500, "lost packets to be repaired")
    page.wait_for_tree(PEERS - 1)


def test_the_largest_call_fits_a_small_laptops_screen(page: Page) -> None:
    page.browser.set_window_size(1366, 768)
    for size in range(PEERS, MOST_PEERS):
        page.wait_for_tree(size)
        page.press("#add-fibre")
    page.wait_for_tree(MOST_PEERS)
    wait_until(lambda: bool(page.browser.execute_script(ALL_IN_SIGHT_AND_APART)), "cards to fit")


def test_a_visitors_name_and_chat_stay_text(demo: Demo, page: Page, tmp_path: Path) -> None:
    name, chat = "<b id=marked>bold</b>", "<img id=marked src=x onerror=\"document.title=''\">"
    with Loopback() as loopback:
        visitor = visit(loopback, demo, name, tmp_path)
        assert "visitor" in page.wait_for_tree(PEERS + 1)[name].marks
        assert visitor.stdin
        visitor.stdin.write(json.dumps({"do": "chat", "text": chat}).encode() + b"\n")
        wait_until(lambda: f"{name}: {chat}" in page.text("#news"), "the chat")
        assert page.count("#marked") == 0


def test_a_fibre_peer_does_without_a_visitors_name(demo: Demo, page: Page, tmp_path: Path) -> None:
    with Loopback() as loopback:
        visit(loopback, demo, "fibre", tmp_path)
        page.wait_for_tree(PEERS + 1)
        page.press("#add-fibre")
        assert "fibre2" in page.wait_for_tree(PEERS + 2)


def test_only_the_page_can_press_its_buttons(demo: Demo) -> None:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    foreign: list[tuple[str, bytes | None, dict[str, str]]] = [
        ("kill", b"ada", {"Origin": "http://elsewhere.invalid"}),
        ("kill", b"ada", {}),
        ("state", None, {"Host": "elsewhere.invalid"}),
    ]
    for path, body, headers in foreign:
        with pytest.raises(urllib.error.HTTPError, match="403"):
            direct.open(urllib.request.Request(demo.url + path, body, headers))


def test_a_taken_port_is_named_and_a_signal_ends_the_demo(demo: Demo) -> None:
    port = str(urllib.parse.urlsplit(demo.url).port)
    second = subprocess.run(
        [PROGRAM, "demo", "--web", "--port", port], capture_output=True, text=True, check=False
    )
    assert second.returncode == 1
    assert f"cannot listen on 127.0.0.1:{port}: Address already in use" in second.stderr
    demo.process.terminate()
    assert demo.process.wait() == 0

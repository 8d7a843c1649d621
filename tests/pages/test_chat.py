"""Real browsers as full members, through the page that the rendezvous serves."""

from harness import wait_until
from harness.tabs import Tab, TabCall


def chat_at(tab: Tab) -> list[str]:
    return tab.texts("#log .chat .text")


def all_chat(tabs: list[Tab], rounds: int = 3) -> None:
    """Everyone speaks at once, and all screens end with those lines in one order."""
    requests = [tab.chat() for _ in range(rounds) for tab in tabs]
    requests.sort(key=lambda request: int(request.acked()["index"]))
    texts = [request.line["text"] for request in requests]
    for tab in tabs:
        wait_until(lambda: chat_at(tab)[-len(texts):] == texts, f"{texts} on {tab}'s screen")


def test_chromium_and_firefox_chat(call: TabCall) -> None:
    all_chat(call.meet("chromium", "firefox"))

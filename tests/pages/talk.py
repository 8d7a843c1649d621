from harness import wait_until
from harness.tabs import Tab


def chat_at(tab: Tab) -> list[str]:
    return tab.texts("#log .chat .text")


def all_chat(tabs: list[Tab], rounds: int = 3) -> None:
    """Everyone speaks at once, and all screens show those lines in the order of the log."""
    requests = [tab.chat() for _ in range(rounds) for tab in tabs]
    requests.sort(key=lambda request: int(request.acked()["index"]))
    texts = [request.line["text"] for request in requests]
    for tab in tabs:
        wait_until(lambda: [text for text in chat_at(tab) if text in texts] == texts,
                   f"{texts} on {tab}'s screen")

from collections.abc import Sequence

from harness import Peer, wait_until
from harness.tabs import Tab


def chat_at(tab: Tab) -> list[str]:
    return tab.texts("#log .chat .text")


def everyone_chats(members: Sequence[Peer]) -> None:
    """Each of these tabs and programs says a line, and applies every other's."""
    for index in [member.chat().acked()["index"] for member in members]:
        for member in members:
            member.wait_for("applied", index=index)


def all_chat(tabs: list[Tab], rounds: int = 3) -> None:
    """Everyone speaks at once, and all screens show those lines in the order of the log."""
    requests = [tab.chat() for _ in range(rounds) for tab in tabs]
    requests.sort(key=lambda request: int(request.acked()["index"]))
    texts = [request.line["text"] for request in requests]
    for tab in tabs:
        wait_until(lambda: [text for text in chat_at(tab) if text in texts] == texts,
                   f"{texts} on {tab}'s screen")

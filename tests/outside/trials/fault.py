"""Makes a sound program look faulty, to show that a trial can fail."""

import itertools
import socket
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from tests.outside.network import address
from tests.outside.record import Json


@dataclass(frozen=True)
class Fault:
    """Edits what passes between a trial and the program. The defaults change nothing."""

    caught_by: str  # Words of the failure that it must cause.
    word: Callable[[str, str], str] = lambda name, word: word  # Of a command line.
    stdin: Callable[[bytes], bytes] = lambda text: text
    event: Callable[[str, Json], list[Json]] = lambda name, event: [event]


def option(caught_by: str, who: str, prefix: str, instead: str) -> Fault:
    """Replaces the word of that process's command line which starts with the prefix."""
    return Fault(caught_by, word=lambda name, word: (
        instead if name == who and word.startswith(prefix) else word))


def printed(caught_by: str, who: str, times: int, **fields: Any) -> Fault:
    """That process prints each matching event so many times."""
    return Fault(caught_by, event=lambda name, event: (
        [event] * (times if name == who and fields.items() <= event.items() else 1)))


def read_as(caught_by: str, written: bytes, instead: bytes) -> Fault:
    return Fault(caught_by, stdin=lambda text: text.replace(written, instead))


def without_field(caught_by: str, field: str) -> Fault:
    return Fault(caught_by, event=lambda _, event: [
        {key: value for key, value in event.items() if key != field}])


def leaked_invite(caught_by: str, who: str) -> Fault:
    """That process prints every new invite that another has printed."""
    seen: list[Json] = []

    def leak(name: str, event: Json) -> list[Json]:
        if event["event"] == "invite":
            seen.append(event)
        return [event, *seen] if name == who else [event]

    return Fault(caught_by, event=leak)


def lax_invite(caught_by: str, who: str) -> Fault:
    """Any invite serves that process as the new one would."""
    invites: list[str] = []

    def note(_: str, event: Json) -> list[Json]:
        if event["event"] == "invite" and event["invite"] not in invites:  # A member may lag.
            invites.append(event["invite"])
        return [event]

    return Fault(caught_by, event=note, word=lambda name, word: (
        invites[-1] if name == who and word.startswith("lh3-") else word))


def lost_identity(caught_by: str, who: str) -> Fault:
    """That process comes back as a stranger, with a new folder each time."""
    runs = itertools.count()
    return Fault(caught_by, word=lambda name, word: (
        f"{word}{next(runs)}" if name == who and word.startswith("--state-dir") else word))


def forgotten(caught_by: str, text: str) -> Fault:
    """That line of chat has other words once its member has printed it before."""
    printed_by: set[str] = set()

    def garble(name: str, event: Json) -> list[Json]:
        if event.get("text") != text:
            return [event]
        again = name in printed_by
        printed_by.add(name)
        return [{**event, "text": "?"} if again else event]

    return Fault(caught_by, event=garble)


def hasty_sleep(caught_by: str) -> Fault:
    """A peer says that it is ready to sleep, and has done nothing."""
    return Fault(caught_by, stdin=lambda text: text.replace(b'"sleep"', b'"wrong"'),
                 event=lambda _, event: [
                     {"event": "ready_to_sleep"} if event["event"] == "error" else event])


def hasty_stand_in(caught_by: str, who: str) -> Fault:
    """That process lists itself as a stand-in from the start."""
    def promote(name: str, event: Json) -> list[Json]:
        if name != who or event["event"] != "stats":
            return [event]
        return [{**event, "members": [{**each, "stand_in": True} if each["name"] == who else each
                                      for each in event["members"]]}]

    return Fault(caught_by, event=promote)


def clear_text(caught_by: str) -> Fault:
    """Each request also goes to the first seat unencrypted."""
    def tell(text: bytes) -> bytes:
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.sendto(text, (address(0), 7000))
        return text

    return Fault(caught_by, stdin=tell)

"""Starts the processes of a trial, and says whether their call works."""

import itertools
import os
import struct
import time
from collections.abc import Sequence
from pathlib import Path

from tests.outside.network import RENDEZVOUS, Network
from tests.outside.tree import tree_defect
from tests.outside.trials.fault import Fault
from tests.outside.trials.peer import WATCH_S, Child, Peer, drain, wait

_sequence = itertools.count()


def audio_packet(ssrc: int = 1, level: int = 30, size: int = 100) -> bytes:
    """RTP with an RFC 6464 level, in which 0 is the loudest."""
    number = next(_sequence)
    header = struct.pack("!BBHIIHHBBH", 0x90, 111, number % 65536, number * 960, ssrc, 0xBEDE, 1,
                         0x10, 0x80 | level, 0)
    return header + os.urandom(size - len(header))


class Stage:
    def __init__(self, program: Path, folder: Path, fault: Fault) -> None:
        self.folder = folder
        self.network = Network()
        self.invite = ""
        self.council = "servers"
        self.children: list[Child] = []
        self._program = program
        self._fault = fault

    def run(self, name: str, *words: str) -> Child:
        self.children.append(child := Child(name, *self._launch(name, words)))
        return child

    def rendezvous(self, address: str = RENDEZVOUS, name: str = "rendezvous") -> Child:
        server = self.run(name, "rendezvous", f"--listen={address}", "--metrics=127.0.0.1:0")
        server.expect("listening")
        return server

    def start(self, name: str, rendezvous: str = RENDEZVOUS, **options: object) -> Peer:
        start = ["start", f"--rendezvous={rendezvous}", f"--council={self.council}"]
        creator = self._peer(name, start, options)
        self.invite = creator.expect("ready")["invite"]
        return creator.connected()

    def join(self, name: str, invite: str | None = None, **options: object) -> Peer:
        return self._peer(name, ["join", self.invite if invite is None else invite], options)

    def call(self, *names: str, **options: object) -> list[Peer]:
        """A rendezvous and a whole call, which the first member has created."""
        self.rendezvous()
        peers = [self.start(names[0], RENDEZVOUS, **options)]
        peers += [self.join(name, None, **options) for name in names[1:]]
        assert_whole(peers)
        return peers

    def _peer(self, name: str, words: list[str], options: dict[str, object]) -> Peer:
        options = {"name": name, "state_dir": self.folder / name, "uplink_kbps": 50_000, **options}
        words += [f"--{key.replace('_', '-')}={value}" for key, value in options.items()]
        self.children.append(peer := Peer(name, *self._launch(name, words)))
        return peer

    def _launch(self, name: str, words: Sequence[str]) -> tuple[list[str], Path, Fault]:
        command = [str(self._program), *(self._fault.word(name, word) for word in words), "--json"]
        return command, self.folder / f"{len(self.children)}.stderr", self._fault


def assert_heard(speaker: Peer, listeners: Sequence[Peer]) -> None:
    sent = set()
    deaf = set(listeners)

    def all_heard() -> bool:
        sent.add(packet := audio_packet())
        speaker.speak(packet)
        deaf.difference_update([each for each in deaf if sent.intersection(drain(each.player))])
        return not deaf

    wait(f"all hear {speaker.name}", all_heard)


def assert_unheard(speaker: Peer, listeners: Sequence[Peer], otherwise: str = "it spoke") -> None:
    sent = set()
    for _ in range(int(WATCH_S / 0.02)):
        sent.add(packet := audio_packet())
        speaker.speak(packet)
        time.sleep(0.02)
    assert not any(sent.intersection(drain(each.player)) for each in listeners), otherwise


def assert_one_log(peers: Sequence[Peer]) -> None:
    log: dict[int, object] = {}
    for peer in peers:
        events = list(peer.events)
        first = peer.printed("applied")[0]
        index = first["index"]
        for event in events[events.index(first):]:
            if event["event"] == "forgotten" and event.get("by_reopening"):
                assert event["first"] == index, f"{peer.name} skipped index {index}"
                index = event["last"] + 1
            elif event["event"] == "applied":
                assert event["index"] == index, f"{peer.name} skipped index {index}"
                same = log.setdefault(index, event) == event
                assert same, f"{peer.name} differs at index {index}"
                index += 1


def assert_whole(peers: Sequence[Peer]) -> None:
    """One tree, one log with a new line from each, and audio from the first and the last."""
    for peer in peers:
        peer.connected()
    chats = [(peer, peer.request("chat", text=f"{peer.name} is here")) for peer in peers]
    answers = [peer.answer(request) for peer, request in chats]
    assert all(each["event"] == "acked" for each in answers), f"chat got {answers}"
    for peer in peers:
        peer.expect("applied", index=max(each["index"] for each in answers))
    assert_one_log(peers)
    wait("there is one tree", lambda: not tree_defect({each.name: each.stats() for each in peers}))
    assert_heard(peers[0], peers[1:])
    assert_heard(peers[-1], peers[:-1])


def assert_kept_out(peer: Peer) -> str:
    """Returns the reason that it gives."""
    wait(f"{peer.name} gets in or gives up", lambda: peer.printed("state")[1:])
    assert peer.printed("state")[1]["state"] == "disconnected", f"{peer.name} got in"
    return str(peer.printed("state")[1]["why"])

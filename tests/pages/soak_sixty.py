"""A call of 60, a third of them real pages, through every kind of fault. It needs about 20 cores.

`-s` shows how long each step takes."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import Peer, Profile, broken_promises, now, sleep_until, wait_until
from harness.internet import Internet, Machine, Nat
from harness.media import RECOVERY_LIMIT_S
from harness.tabs import LOADS_WITHIN_S, NOTE_HEARING, Tab, TabCall
from tests.pages.chaired_meeting import come_without
from tests.pages.homes import BLOCK_UDP, delay, meeting, start_coturn

# Long enough for a member who goes without sound, and does not say so, to break a promise.
FAULT_S = RECOVERY_LIMIT_S + 3


class Crowd:
    """Every member has a home of its own. One program talks, and three pages have a camera on."""

    def __init__(self, internet: Internet, call: TabCall) -> None:
        self.internet = internet
        self.call = call
        self.began = now()
        self.machines: dict[Peer, Machine] = {}
        self.routers: dict[Machine, Machine] = {}

    def note(self, text: str) -> None:
        print(f"{now() - self.began:4.0f} s: {text}", flush=True)

    def home(self, nat: Nat = Nat.CONE) -> Machine:
        router = self.internet.distance(self.internet.router(nat))
        machine = self.internet.machine_behind(router)
        self.routers[machine] = router
        return machine

    def add_program(self, name: str, public: bool, **options: object) -> Peer:
        machine = self.internet.distance(self.internet.public_machine()) if public else self.home()
        peer = self.call.add_native(name, machine, video_out=None, region=None, **options)
        peer.request("watch", tiles=1)
        self.machines[peer] = machine
        self.note(f"{peer} is in")
        return peer

    def open_browsers(self, count: int) -> None:
        self.call.camera = "testsrc2=160x90:10"
        for number in range(count):
            machine = self.home(Nat.SYMMETRIC if number % 10 in (3, 4) else Nat.CONE)
            if number % 10 == 4:
                self.routers[machine].run(BLOCK_UDP)
            tab = self.call.open_browser("firefox" if number % 10 == 1 else "chromium", machine)
            if number % 10 != 1:
                tab.resize(360, 640)
            come_without(tab, "#microphone" if number < 3 else "#microphone, #camera")
            tab.in_preview += ", " + NOTE_HEARING
            self.machines[tab] = machine

    def gather(self, programs: int) -> None:
        """The pages come first, so that they host and relay."""
        self.call.enter(self.call.tabs[0])
        with ThreadPoolExecutor(4) as pool:
            for tab in pool.map(self.call.enter, self.call.tabs[1:]):
                self.note(f"{tab} is in")
        self.talker = self.add_program("talker", public=False, max_children=0)
        self.floor = self.call.speak(self.talker, Profile(video_kbps=0), self.machines[self.talker])
        for number in range(1, programs):
            self.add_program(f"program{number}", number % 2 == 0, max_children=3, uplink_kbps=4000)

    @contextmanager
    def step(self, name: str) -> Iterator[None]:
        """Afterwards all hear the talker and each other's lines, and the pages see each other."""
        call = self.call
        self.note(name)
        yield
        done, live = now(), call.live()
        for member in live:
            wait_until(lambda: member.state == "connected", f"{member} to connect", LOADS_WITHIN_S)
        last = max(line.acked()["index"] for line in [member.chat() for member in live])
        for member in live:
            member.wait_for("applied", index=last)
            if isinstance(member, Tab):
                member.wait_for("heard", since=done)
            else:
                call.wait_for_media(self.floor, [member])
        filmed, *viewers = (tab for tab in call.tabs if tab.alive)
        for tab in viewers:
            tab.wait_to_get(filmed.name, more=1)
        self.note(f"all is well. {call.host()} hosts, and {call.relays()} relay")
        assert broken_promises(call) == []

    def victims(self) -> list[Peer]:
        """The host, and the page and the program that feed the most."""
        others = [peer for peer in self.call.live() if peer not in (self.talker, self.call.host())]
        others.sort(key=lambda peer: -len(self.call.subtree(peer)))
        chosen = [self.call.host(), next(peer for peer in others if isinstance(peer, Tab)),
                  next(peer for peer in others if not isinstance(peer, Tab))]
        return [peer for peer in chosen if peer is not self.talker]

    def kill_and_bring_back(self) -> None:
        victims = self.victims()
        sleep_until(max(victim.kill() for victim in victims) + FAULT_S)
        for victim in victims:
            if isinstance(victim, Tab):
                victim.start_browser()
                self.call.enter(victim)
            else:
                self.call.restart(victim)

    def pause(self) -> None:
        victims = self.victims()
        sleep_until(max(victim.pause() for victim in victims) + FAULT_S)
        for victim in victims:
            victim.resume()

    def partition(self) -> None:
        """The victims and a fifth of the rest reach only each other, and no server."""
        side = [self.machines[peer] for peer in {*self.victims(), *self.call.live()[2::5]}]
        with self.internet.split([self.routers.get(machine, machine) for machine in side]):
            sleep_until(now() + FAULT_S)

    def roam(self) -> None:
        for victim in self.victims():
            router = self.internet.distance(self.internet.router(Nat.CONE))
            self.routers[self.machines[victim]] = router
            self.internet.move(self.machines[victim], router)
        sleep_until(now() + FAULT_S)

    def contend(self, candidate: Peer, contenders: int, slots: int) -> None:
        """Pages first. Each gets an answer, and the candidate is filled but never overbooked."""
        movers = [peer for peer in self.call.live() if candidate not in self.call.subtree(peer)]
        # Firefox's driver cannot reach the page's modules, and a move has no button.
        movers = [peer for peer in movers if peer not in self.call.tabs[1::10]]
        moves = [peer.request("move", to=candidate.name) for peer in movers[:contenders]]
        assert len(moves) == contenders

        def is_over() -> bool:
            stats = candidate.stats()
            assert len(stats["children"]) + stats["reserved"] <= slots
            return all(move.answers for move in moves) and len(stats["children"]) == slots

        wait_until(is_over, "every contender's answer, and every slot to be taken")


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("pages, programs, contenders, slots", [(5, 7, 6, 2), (20, 40, 30, 8)],
                         ids=["small", "full"])
def test_pages_and_programs_keep_every_promise_through_every_fault(
    tmp_path: Path, pages: int, programs: int, contenders: int, slots: int
) -> None:
    with Internet(tmp_path) as internet:
        turn = start_coturn(internet, tmp_path, "turn:{}", "turn:{}?transport=tcp")
        with meeting(internet, tmp_path, *turn) as call:
            lose = delay(internet, ms=20)
            crowd = Crowd(internet, call)
            crowd.open_browsers(pages)
            with crowd.step("gather"):
                crowd.gather(programs - 1)
            with crowd.step("contend"):
                fibre = crowd.add_program("fibre", public=True, max_children=slots)
                crowd.contend(fibre, contenders, slots)
            lose(0.2)
            for fault in crowd.kill_and_bring_back, crowd.pause, crowd.partition, crowd.roam:
                with crowd.step(fault.__name__):
                    fault()

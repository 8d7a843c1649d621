"""A rendezvous and the peers of one call."""

import json
import subprocess
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from .clock import now, sleep_until, wait_until
from .media import RECOVERY_LIMIT_S, Floor, Kind, Ledger, Profile, advances, longest_gap_s, pictures
from .network import Host, Network
from .peer import Peer
from .programs import PROGRAM
from .pump import Pump

_RENDEZVOUS_PORT = 7100
NAMES = "ada bo cy di ed flo gus hal ivy jo kai lu".split()
_LOG_TAIL_LINES = 60  # enough for a sanitizer's report
REGIONS = 5
UPLINK_KBPS = 20_000


def name_of(number: int) -> str:
    return NAMES[number] if number < len(NAMES) else f"peer{number}"


@dataclass
class Rendezvous:
    machine: Host
    network: Network
    program: Path
    log: Path
    process: subprocess.Popen[bytes] | None = None
    options: tuple[object, ...] = ()

    @property
    def crashed(self) -> bool:
        return self.process is not None and self.process.poll() is not None

    @property
    def address(self) -> str:
        return f"{self.machine.ip}:{_RENDEZVOUS_PORT}"

    def launch(self) -> None:
        home = f"XDG_STATE_HOME={self.log.with_suffix('.state').absolute()}"
        command = ["env", home, self.program, "rendezvous", "--listen", self.address]
        with self.log.open("ab") as log:
            self.process = self.network.spawn([*command, *self.options], stderr=log)

    def kill(self) -> None:
        assert self.process and not self.crashed
        self.process.kill()
        self.process.wait()
        self.process = None


class Call:
    """Keyword options go to the command line: `max_children=2` is `--max-children 2`, True is a
    flag, a list repeats the option, and None leaves out one of the harness's own defaults."""

    def __init__(self, folder: Path, network: Network, program: Path = PROGRAM) -> None:
        self.folder = folder
        self.network = network
        self.program = program
        self.peers: dict[str, Peer] = {}
        self.floors: list[Floor] = []
        self.invite = ""
        self.council: str | None = None  # for `start`, if not the program's default
        log = folder / "rendezvous.log"
        self.rendezvous = Rendezvous(network.add_host(), network, program, log)
        self._servers: list[Rendezvous] = []
        self._options: dict[Peer, list[object]] = {}
        self._ledger: Ledger = {}
        self._pump = Pump()

    def __enter__(self) -> Self:
        self._pump.__enter__()
        self.rendezvous.launch()
        return self

    def __exit__(self, *_: object) -> None:
        self._pump.__exit__()

    def use_three_servers(self) -> list[Rendezvous]:
        """Before the call starts. Together they are its keeper, and `rendezvous` is the first."""
        self.rendezvous.kill()
        logs = [self.folder / f"server{number}.log" for number in range(3)]
        self._servers = [
            Rendezvous(self.network.add_host(), self.network, self.program, log) for log in logs]
        self.rendezvous = self._servers[0]
        key = self.folder / "servers.key"
        for server in self._servers:
            server.options = "--servers", self._addresses(), "--key-file", key
            server.launch()
            wait_until(key.exists, "the first server to make the key")
        wait_until(lambda: all("has caught up" in log.read_text() for log in logs), "the servers")
        return self._servers

    def _addresses(self) -> str:
        return ",".join(server.address for server in self._servers or [self.rendezvous])

    # Members

    def add_idle(self, name: str) -> Peer:
        """A machine on which the caller launches the program."""
        self.peers[name] = Peer(name, self.folder, self.network, self._pump, self._ledger)
        return self.peers[name]

    def add(self, name: str | None = None, read_output: bool = True, **options: object) -> Peer:
        """The first peer starts the call and later ones join it. See also `settle`."""
        number = len(self.peers)
        name = name or name_of(number)
        peer = self.add_idle(name)
        defaults = {"region": f"region{number % REGIONS}", "uplink_kbps": UPLINK_KBPS}
        start = ["start", "--rendezvous", str(options.pop("servers", self._addresses()))]
        start += ["--council", self.council] if self.council else []
        self._options[peer] = _arguments(peer.own_options() | defaults | options)
        verb = ["join", self.invite] if self.invite else start
        peer.launch([self.program, *verb, *self._options[peer]], read_output)
        if not self.invite:
            self.invite = peer.wait_for("ready")["invite"]
        return peer

    def gather(self, count: int, **options: object) -> list[Peer]:
        """Adds peers, and waits until everyone is connected."""
        peers = [self.add(None, True, **options) for _ in range(count)]
        self.settle()
        return peers

    def restart(self, peer: Peer) -> None:
        """Joins again under the same identity, with whatever is now in its state folder."""
        peer.launch([self.program, "join", self.invite, *self._options[peer]])

    def speak(
        self, peer: Peer, profile: Profile = Profile(), network: Network | None = None
    ) -> Floor:
        self.floors.append(Floor(network or self.network, self._pump, self._ledger, peer, profile))
        return self.floors[-1]

    # The tree, as the peers describe it

    def live(self) -> list[Peer]:
        return [peer for peer in self.peers.values() if peer.alive and peer.state != "kicked"]

    def host(self) -> Peer:
        claims = wait_until(
            lambda: [event for peer in self.live() if (event := peer.run.latest.get("host"))],
            "a host",
        )
        return self.peers[max(claims, key=lambda claim: int(claim["term"]))["name"]]

    def children(self, parent: Peer) -> list[Peer]:
        return [peer for peer in self.live() if peer.parent_name == parent.name]

    def subtree(self, top: Peer) -> list[Peer]:
        """`top` and everyone below it."""
        found = [top]
        for peer in found:
            found += [child for child in self.children(peer) if child not in found]
        return found

    def relays(self) -> list[Peer]:
        return [peer for peer in self.live() if peer.parent_name and self.children(peer)]

    def voters(self) -> list[Peer]:
        return [peer for peer in self.live() if peer.stats()["voter"]]

    def settle(self, peers: Iterable[Peer] | None = None) -> None:
        """Waits until these (by default all live ones) are connected in one tree among them."""
        group = set(self.live() if peers is None else peers)

        def settled() -> bool:
            hosts = {peer.host_name for peer in group}
            host = self.peers.get(hosts.pop() or "")
            if hosts or host is None or host not in group:
                return False
            connected = all(peer.state == "connected" for peer in group)
            parents = {peer.parent_name for peer in group - {host}}
            among_them = parents <= {peer.name for peer in group}
            return connected and among_them and group <= set(self.subtree(host))

        wait_until(settled, "the call to settle")

    def wait_for_voters(self, count: int) -> None:
        wait_until(lambda: len(self.voters()) >= count, f"{count} voters, under `members`")

    def wait_for_council(self, voters: int = 3) -> None:
        """A call outlives its host only once its council has formed, as the servers always have."""
        if self.live()[0].stats().get("council") != "servers":
            self.wait_for_voters(voters)

    # Media

    def wait_for_media(self, floor: Floor, peers: Iterable[Peer] | None = None) -> None:
        """Waits until these (by default all live ones) hear audio that is sent from now on."""
        since = now()
        for peer in self.live() if peers is None else peers:
            arrivals = peer.heard[Kind.AUDIO].arrivals
            wait_until(
                lambda: peer is floor.holder
                or any(p.floor is floor and p.sent_at >= since for _, p in arrivals[-50:]),
                f"media at {peer}",
            )

    def gaps_ms(
        self,
        floor: Floor,
        peers: Iterable[Peer],
        struck_at: float,
        window_s: float = RECOVERY_LIMIT_S,
        kind: Kind = Kind.AUDIO,
    ) -> dict[Peer, float]:
        """Waits out the window after a strike, and gives each listener's media gap in it."""
        end = struck_at + window_s
        sleep_until(end)
        listeners = [peer for peer in peers if peer is not floor.holder]

        def heard(peer: Peer) -> list[float]:
            return (advances if kind is Kind.AUDIO else pictures)(peer.heard[kind].arrivals, floor)

        # The pump may be behind, with arrivals unread or a stall not yet noted, so an open gap has
        # no length yet. One that stays open this long is beyond every limit.
        with suppress(TimeoutError):
            wait_until(
                lambda: all(max(heard(peer), default=0) > end for peer in listeners),
                "every gap to close",
                RECOVERY_LIMIT_S,
            )
        return {
            peer: 1000 * longest_gap_s(heard(peer), struck_at, end, floor.stalls)
            for peer in listeners
        }

    def transcript(self) -> str:
        """Everyone's changes of state, host and parent in order, then the ends of their logs."""
        start = min((peer.runs[0].started_at for peer in self.peers.values()), default=0)
        lines: list[tuple[float, str, str]] = []
        for peer in self.peers.values():
            for run in peer.runs:
                lines.append((run.started_at, peer.name, "launched"))
                lines += [(run.stopped_at, peer.name, "stopped")] if run.stopped_at else []
                lines += [(at, peer.name, "paused") for at, _ in run.pauses]
                lines += [
                    (event["at"], peer.name, json.dumps({k: event[k] for k in event if k != "at"}))
                    for event in run.events
                    if event["event"] in ("state", "host", "parent", "refused")
                ]
        for floor in self.floors:
            lines += [(a, "harness", f"sent nothing for {b - a:.3f} s") for a, b in floor.stalls]
        story = [f"{at - start:8.3f} {name:8} {what}" for at, name, what in sorted(lines)]
        for log in self.rendezvous.log, *(peer.log for peer in self.peers.values()):
            tail = log.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINES:]
            story += [f"{log.name}: {line}" for line in tail]
        return "\n".join(story)


def _arguments(options: dict[str, object]) -> list[object]:
    words: list[object] = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        for each in value if isinstance(value, list) else [value]:
            words += [] if each is None else [flag] if each is True else [flag, each]
    return words

"""One member of a call: its process, through any number of restarts, and all that it said."""

import itertools
import json
import signal
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any

from .clock import PATIENCE_S, now, wait_until
from .media import Address, Arrival, Floor, Kind, Ledger, Recorder
from .network import Network
from .pump import Pump

PEER_PORT = 7000
_INPUT_PORTS = {Kind.AUDIO: 5002, Kind.VIDEO: 5004}
_OUTPUT_PORTS = {Kind.AUDIO: 6002, Kind.VIDEO: 6004}

# A JSON line from the peer, with the time at which it was read under "at".
Event = dict[str, Any]


@dataclass
class Request:
    line: dict[str, object]
    sent_at: float
    answers: list[Event] = field(default_factory=list)

    def answer(self, timeout_s: float = PATIENCE_S) -> Event:
        return wait_until(lambda: self.answers, f"an answer to {self.line}", timeout_s)[0]

    def acked(self, timeout_s: float = PATIENCE_S) -> Event:
        answer = self.answer(timeout_s)
        assert answer["event"] == "acked", f"{self.line} got {answer}"
        return answer


@dataclass
class Run:
    """One process of a peer."""

    process: subprocess.Popen[bytes]
    started_at: float
    had_state: bool
    events: list[Event] = field(default_factory=list)
    latest: dict[str, Event] = field(default_factory=dict)
    stopped_at: float | None = None  # when it was killed or told to leave
    pauses: list[tuple[float, float]] = field(default_factory=list)


class Peer:
    def __init__(
        self, name: str, folder: Path, network: Network, pump: Pump, ledger: Ledger
    ) -> None:
        self.name = name
        self.machine = network.add_host()
        self.state_dir = folder / name
        self.identity = folder / f"{name}.key"
        self.log = folder / f"{name}.log"
        self.runs: list[Run] = []
        self.requests: dict[str, Request] = {}
        self.heard = {
            kind: Recorder(network, pump, ledger, (self.machine.local_ip, port))
            for kind, port in _OUTPUT_PORTS.items()
        }
        self._network = network
        self._pump = pump
        self._request_numbers = itertools.count(1)

    def __repr__(self) -> str:
        return self.name

    # Its process

    def own_options(self) -> dict[str, object]:
        options: dict[str, object] = {
            "json": True,
            "name": self.name,
            "state_dir": self.state_dir,
            "identity": self.identity,
            "listen": f"{self.machine.ip}:{PEER_PORT}",
        }
        for kind in Kind:
            options[f"{kind.name.lower()}_in"] = "%s:%d" % self.media_input(kind)
            options[f"{kind.name.lower()}_out"] = "%s:%d" % self.heard[kind].address
        return options

    def launch(self, command: Sequence[object], read_output: bool = True) -> None:
        had_state = self.state_dir.exists()
        with self.log.open("ab") as log:
            process = self._network.spawn(command, subprocess.PIPE, subprocess.PIPE, log)
        run = Run(process, now(), had_state)
        self.runs.append(run)
        if read_output:
            assert process.stdout
            self._pump.watch_lines(process.stdout.fileno(), lambda line: self.note(run, line))

    def take_output(self) -> IO[bytes]:
        """From now on only the caller reads it."""
        assert self.run.process.stdout
        self._pump.unwatch(self.run.process.stdout.fileno())
        return self.run.process.stdout

    @property
    def run(self) -> Run:
        return self.runs[-1]

    @property
    def alive(self) -> bool:
        return self.run.stopped_at is None and self.run.process.poll() is None

    @property
    def paused(self) -> bool:
        return bool(self.run.pauses) and self.run.pauses[-1][1] > now()

    def kill(self) -> float:
        """SIGKILL. Like the other faults, it returns the moment of the strike."""
        struck_at = self.stop(signal.SIGKILL)
        self.run.process.wait()
        return struck_at

    def stop(self, how: signal.Signals = signal.SIGTERM) -> float:
        struck_at = now()
        if self.alive:  # an earlier crash must not pass for this stop
            self.run.stopped_at = struck_at
            self.run.process.send_signal(how)
        return struck_at

    def pause(self) -> float:
        struck_at = now()
        self.run.pauses.append((struck_at, float("inf")))
        self.run.process.send_signal(signal.SIGSTOP)
        return struck_at

    def resume(self) -> None:
        self.run.process.send_signal(signal.SIGCONT)
        self.run.pauses[-1] = (self.run.pauses[-1][0], now())

    # Media

    def media_input(self, kind: Kind) -> Address:
        return self.machine.local_ip, _INPUT_PORTS[kind]

    def arrivals(self, floor: Floor, since: float = 0) -> list[Arrival]:
        return [
            arrival
            for recorder in self.heard.values()
            for arrival in recorder.arrivals
            if arrival.packet.floor is floor and arrival.at >= since
        ]

    # Requests

    def write(self, data: bytes) -> None:
        assert self.run.process.stdin
        self.run.process.stdin.write(data)

    def request(self, do: str, **fields: object) -> Request:
        identifier = f"{self.name}-{next(self._request_numbers)}"
        request = Request({"do": do, "request": identifier, **fields}, now())
        self.requests[identifier] = request
        self.write(json.dumps(request.line).encode() + b"\n")
        return request

    def chat(self) -> Request:
        """Sends a text that no other request has."""
        return self.request("chat", text=f"message {len(self.requests)} from {self.name}")

    def switch_on(self) -> None:
        """A mute leaves its devices off."""
        self.request("devices", microphone=True, camera=True, screen=True).acked()

    def reopen_without(self, *absent: str) -> None:
        """The reopening must wait for exactly those members, and is then forced."""
        since = now()
        asked = self.request("reopen")
        if absent:
            self.wait_for("state", since, reopening_waits_for=sorted(absent))
            self.request("reopen", force=True).acked()
        asked.acked()

    def stats(self) -> Event:
        earlier = self.run.latest.get("stats")
        self.write(b'{"do":"stats"}\n')
        wait_until(lambda: self.run.latest.get("stats") is not earlier, f"{self}'s stats")
        return self.run.latest["stats"]

    # Events

    def events(self, event: str, since: float = 0, **fields: object) -> list[Event]:
        """Those of every run with these fields."""
        return [
            candidate
            for run in self.runs
            for candidate in run.events
            if candidate["event"] == event
            and candidate["at"] >= since
            and fields.items() <= candidate.items()
        ]

    def wait_for(
        self, event: str, since: float = 0, timeout_s: float = PATIENCE_S, **fields: object
    ) -> Event:
        what = f"{event} {fields or ''} at {self}"
        return wait_until(lambda: self.events(event, since, **fields), what, timeout_s)[0]

    def wait_for_member(self, kind: str, member: "Peer", timeout_s: float = PATIENCE_S) -> Event:
        """Waits for a member's join or leave."""
        return self.wait_for("applied", 0, timeout_s, **{"kind": kind, "from": member.name})

    @property
    def state(self) -> str | None:
        return self.run.latest.get("state", {}).get("state")

    @property
    def host_name(self) -> str | None:
        return self.run.latest.get("host", {}).get("name")

    @property
    def parent_name(self) -> str | None:
        return self.run.latest.get("parent", {}).get("name")

    def note(self, run: Run, line: bytes) -> None:
        event = json.loads(line) | {"at": now()}
        run.events.append(event)
        run.latest[event["event"]] = event
        if request := self.requests.get(event.get("request")):
            request.answers.append(event)

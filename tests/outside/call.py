"""The members of the call under test, and how to start them."""

import asyncio
import itertools
import random
import shutil
import signal
from dataclasses import dataclass, field
from pathlib import Path

from tests.outside import camera, media
from tests.outside.disk import Disks
from tests.outside.network import RENDEZVOUS, address
from tests.outside.plan import SPEAKERS, TINY, Plan
from tests.outside.process import DIES_WITH_US, Process, until
from tests.outside.record import Json, RecordWriter

MODERATORS = 3  # One more than two faults can stop.
FIBRE_KBPS = 200_000


@dataclass(eq=False)
class Member:
    name: str
    seat: int
    max_children: int
    uplink_kbps: int
    invite: str  # The one that it came with. Only `replace_invite` hands it another.
    moderator: bool = False
    busy: bool = False  # A step is about to stop, cut off or remove it.
    process: Process = field(init=False)


class Call:
    def __init__(self, program: Path, folder: Path, record: RecordWriter, plan: Plan) -> None:
        self.size = plan.size
        self.tiny = plan.size <= TINY
        self.draw = random.Random(plan.seed)
        self.record = record
        self.invite = ""
        self.disks = Disks(folder)
        self.door = asyncio.Lock()  # Held while the invite changes.
        self.seats: dict[int, Member] = {}
        self.processes: list[Process] = []  # Those that have ended too.
        self.struck: int | None = None  # The seat of the last fault's victim.
        self.cameras = plan.cameras
        self.shaped_kbps = [self.draw.choice(plan.shaped_kbps)
                            for _ in range(plan.size if plan.shaped_kbps else 0)]
        self._start = "start", "--rendezvous", RENDEZVOUS, "--council", plan.council
        self._leaf_seats = plan.leaf_seats
        self._uplinks_kbps = plan.uplinks_kbps
        self._program = program
        self._folder = folder
        self._runs = itertools.count()
        self._people = itertools.count()

    def running(self) -> list[Member]:
        return [member for member in self.seats.values() if member.process.running]

    def named(self, name: str | None) -> Member | None:
        return next((member for member in self.seats.values() if member.name == name), None)

    def host(self) -> Member | None:
        newest = max(self.seats.values(), key=lambda each: each.process.last("host", "term") or 0)
        return self.named(newest.process.last("host", "name"))

    def children(self, parent: Member) -> list[Member]:
        return [member for member in self.running()
                if member.process.last("parent", "name") == parent.name]

    def pick(self, role: str, but: tuple[Member | None, ...] = ()) -> Member | None:
        """Someone in that role whom no other step is using, or else anyone so free."""
        host = self.host()
        free = [member for member in self.running() if not member.busy and member not in but]
        fitting = [member for member in free if {
            "anyone": True,
            "host": member is host,
            "companion": member is not host,
            "relay": member is not host and self.children(member),
            "leaf": member is not host and not self.children(member),
            "voter": member is not host and member.process.last("stats", "voter"),
            "speaker": member.seat < SPEAKERS,
            "moderator": member.moderator,
            "struck": member.seat == self.struck,
        }[role]]
        return self.draw.choice(fitting or free) if free else None

    def printed_invites(self) -> set[str]:
        return {each.last("invite", "invite") for each in self.processes} - {None}

    def moderators(self) -> tuple[Member, ...]:
        return tuple(member for member in self.seats.values() if member.moderator)

    async def admit(self, seat: int, fibre: bool = False) -> Member:
        # Few slots force a deep tree, and leave room for everyone after two faults.
        slots = self.draw.choice((2, 2, 3) if self.size < 10 or seat < 8 else (0, 2, 3, 4, 8))
        slots = 0 if seat in self._leaf_seats else slots
        kbps = FIBRE_KBPS if fibre else self.draw.choice(self._uplinks_kbps)
        if self.shaped_kbps:  # One in three claims twice what it has.
            kbps = self.shaped_kbps[seat] * self.draw.choice((1, 1, 2))
        async with self.door:
            member = Member(f"p{next(self._people)}", seat, 8 if fibre else slots, kbps,
                            self.invite)
            await self.start(member, "new")
        self.seats[seat] = member
        return member

    async def start(self, member: Member, state: str) -> None:
        """Starts a run with a `new`, `intact`, `old` or `empty` state folder.

        A `founding` one is the creator's from when it was alone. A `found` one is the folder that
        the last bad one replaced.
        """
        folder = self._folder / member.name
        lost = folder.with_suffix(".lost")
        if state in ("old", "founding", "empty"):
            shutil.rmtree(lost, ignore_errors=True)
            folder.rename(lost)
        if state in ("old", "founding"):
            shutil.copytree(folder.with_suffix(f".{state}"), folder)
        if state == "found":
            shutil.rmtree(folder)
            lost.rename(folder)
        options = {
            "name": member.name, "state-dir": folder, "identity": folder.with_suffix(".key"),
            "listen": f"{address(member.seat)}:7000", "metrics": "127.0.0.1:0",
            "max-children": member.max_children, "uplink-kbps": member.uplink_kbps,
            "region": f"region{member.seat % 7}",
        }
        for track, direction in itertools.product(media.TRACKS, ("in", "out")):
            port = media.port(member.seat, track, direction)
            options[f"{track}-{direction}"] = f"127.0.0.1:{port}"
        invite = member.invite or self.invite
        command = ["join", invite] if invite else [*self._start]
        if member.seat < self.cameras:
            del options["video-in"]
            command += [f"--video-in=127.0.0.1:{camera.port(member.seat, size)}"
                        for size in range(len(camera.SIZES_KBPS))]
        command += [f"--{option}={value}" for option, value in options.items()]
        run = next(self._runs)
        self.record.write("started", run=run, name=member.name, seat=member.seat, state=state,
                          max_children=member.max_children, uplink_kbps=member.uplink_kbps)
        stderr = self._folder / f"{run}.stderr"
        with stderr.open("wb") as log:
            # A paused peer in our process group would get SIGHUP if our shell ended.
            child = await asyncio.create_subprocess_exec(
                *DIES_WITH_US, self._program, *command, "--json", start_new_session=True,
                stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE, stderr=log,
                env=self.disks.environment(member.name))
        member.process = Process(self.record, run, child, stderr)
        self.processes.append(member.process)

    async def stats(self, members: list[Member]) -> dict[str, Json]:
        for member in members:
            member.process.latest.pop("stats", None)
            member.process.write({"do": "stats"})
        await until(lambda: all("stats" in each.process.latest for each in members), 5)
        return {each.name: each.process.latest.get("stats", {}) for each in members}

    async def back_up(self, member: Member, state: str = "old") -> None:
        """Keeps the copy that a later restart with that state will use."""
        folder = self._folder / member.name
        member.process.signal(signal.SIGSTOP)
        await asyncio.sleep(0.01)
        shutil.rmtree(folder.with_suffix(f".{state}"), ignore_errors=True)
        shutil.copytree(folder, folder.with_suffix(f".{state}"),
                        ignore=shutil.ignore_patterns("*.socket"))
        member.process.signal(signal.SIGCONT)

"""What every recorded meeting of programs and pages does. It judges nothing.

Everyone chats and raises hands throughout. In each episode some machines are killed, paused or cut
off, and then the meeting is given time to become whole.
"""

import asyncio
import itertools
import os
import random
import subprocess
import sys
import tempfile
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from tests.outside.mixed.site import MEMBER_SEATS, PAGE_SEATS, VISITOR_SEATS, Node, Site
from tests.outside.network import NAMESPACE
from tests.outside.process import DIES_WITH_US, PATIENCE_S, until
from tests.outside.record import Json, RecordWriter, now
from tests.outside.stalls import note_lateness

REQUESTS_A_SECOND = 15
MOST_WAITING = 60  # A page takes 100.
OUTAGE_S = 8.0
# The last three are kills, and name the disk on which the machine returns.
FAULTS = ("pause", "cut", "intact", "old", "empty")
ENDINGS = ("", "", ' <b>"quoted"</b> \\', " żółć 灯 🏮", " long" * 100)


def _played(stats: Json) -> dict[tuple[str, str], int]:
    return {(row["track"], row["name"]): row.get("framesDecoded", 0)
            + row.get("totalSamplesReceived", 0) - row.get("concealedSamples", 0)
            for row in stats.get("media", ()) if row["name"]}


class Meeting(ABC):
    def __init__(self, seed: int, path: Path, record: RecordWriter, site: Site) -> None:
        self._seed = seed
        self._path = path
        self._draw = random.Random(seed)
        self._record = record
        self._site = site
        self._members = [Node(f"p{seat}", seat) for seat in MEMBER_SEATS]
        self._pages = [each for each in self._members if each.seat in PAGE_SEATS]
        self._chairs = self._members[0], self._pages[0]
        self._lines = itertools.count()
        self._quiet = False

    @abstractmethod
    async def _gather(self) -> None:
        """Starts the servers and the members."""

    @abstractmethod
    async def _play(self, number: int) -> bool:
        """One episode. Returns whether the meeting became whole."""

    async def run(self, episodes: int, **about: object) -> None:
        self._record.write("call", seed=self._seed, size=len(self._members), mixed=True,
                           episodes=episodes, **about)
        applications = [await asyncio.create_subprocess_exec(
            sys.executable, "-m", "tests.outside.media", job, self._path, str(number),
            stdin=asyncio.subprocess.PIPE)
            for job, number in (("listen", max(VISITOR_SEATS)), ("speak_opus", self._seed))]
        start = now()
        await self._gather()
        async with asyncio.TaskGroup() as group:
            load = group.create_task(self._load())
            whole = await self._settle(start, "joining", 0)
            for number in range(episodes):
                whole = whole and await self._play(number)
            load.cancel()
        for node in self._members + self._site.servers:
            await node.process.end(SIGKILL)
        for application in applications:
            await application.communicate(b"\n")

    def _draw_members(self) -> dict[Node, str]:
        """Whom to strike, and how. A page's identity is on its disk, so that is never emptied."""
        draw, named = self._draw, self._chairs[0].process.last("host", "name")
        host = [each for each in self._members if each.name == named]
        struck = draw.choice([host, host, *(draw.sample(self._members, n) for n in (1, 2, 4, 5))])
        return {each: draw.choice(FAULTS[:4 if each in self._pages else 5]) for each in struck}

    def _draw_servers(self, group: list[Node]) -> dict[Node, str]:
        """A lone server keeps its disk, and of three only one loses it."""
        draw, is_lone = self._draw, len(group) == 1
        struck = draw.sample(group, draw.choice((0, 0, 1) if is_lone else (0, 1, 1, 1, 1, 2, 3)))
        return {each: draw.choice(FAULTS[:kinds])
                for each, kinds in zip(struck, (3 if is_lone else 5, 3, 3))}

    async def _strike(self, faults: dict[Node, str], loss: int) -> None:
        self._site.impair(loss, [node for node, how in faults.items() if how == "cut"])
        for node, how in self._draw.sample(list(faults.items()), len(faults)):
            if how == "pause":
                node.process.signal(SIGSTOP)
            elif how != "cut":
                await node.process.end(SIGTERM if how == "stop" else SIGKILL)
            await asyncio.sleep(self._draw.choice((0.05, 0.1, 0.5)))

    async def _endure(self, spared: list[Node], quorum: bool,
                      stranded: Sequence[Node] = ()) -> None:
        """With a quorum of servers, the faults last until the other members have gone on."""
        start = now()
        least = self._draw.choice((0.1, 1, 3, OUTAGE_S)) if quorum and not stranded else OUTAGE_S
        await asyncio.gather(self._all_chat(spared, PATIENCE_S * quorum), asyncio.sleep(least))
        self._record.write("outage", t=start, until=now(), quorum=quorum,
                           spared=[each.name for each in spared],
                           stranded=[each.name for each in stranded])

    async def _heal(self, faults: dict[Node, str], loss: int) -> None:
        """The servers come first, since a page is loaded from one."""
        self._site.impair(loss)
        for node, how in reversed(faults.items()):
            if how == "pause":
                node.process.signal(SIGCONT)
            elif how != "cut":
                await self._site.start(node, "intact" if how == "stop" else how)
            await asyncio.sleep(self._draw.choice((0, 0.1, 1)))

    async def _all_chat(self, members: list[Node], seconds: float) -> bool:
        lines = [(each.process, each.process.request("chat", text=f"#{next(self._lines)}"))
                 for each in members]
        return await until(lambda: not any(line["request"] in process.unanswered
                                           for process, line in lines), seconds)

    async def _look(self, nodes: list[Node]) -> list[Json]:
        for node in nodes:
            node.process.latest.pop("stats", None)
            node.process.write({"do": "stats"})
        await until(lambda: all("stats" in each.process.latest or not each.process.running
                                for each in nodes), 5)
        return [each.process.latest.get("stats", {}) for each in nodes]

    async def _settle(self, start: float, label: str, loss: int) -> bool:
        healed, self._quiet = now(), True
        processes = [each.process for each in self._members]
        whole = await self._all_chat(self._members, PATIENCE_S) and await until(
            lambda: len({each.last("applied", "index") for each in processes}) == 1 and all(
                each.last("state", "state") == "connected" and not each.unanswered
                for each in processes))
        await self._note_playing()
        self._record.write("episode", t=start, healed=healed, until=now(), kind="faults",
                           loss=loss, label=label, whole=whole)
        return whole

    async def _note_playing(self) -> None:
        """Waits for each page to play everyone's sound and the other page's camera."""
        deadline = now() + PATIENCE_S
        first = [_played(stats) for stats in await self._look(self._pages)]
        while True:
            await asyncio.sleep(1)
            playing = [[key for key, count in _played(stats).items() if count > was.get(key, 0)]
                       for was, stats in zip(first, await self._look(self._pages))]
            if now() > deadline or all(len(each) >= len(self._members) for each in playing):
                break
        for page, tracks in zip(self._pages, playing):
            self._record.write("playing", name=page.name, tracks=tracks)

    async def _load(self) -> None:
        draw = random.Random(self._seed)
        while True:
            due = now() + draw.expovariate(REQUESTS_A_SECOND)
            await asyncio.sleep(due - now())
            note_lateness(self._record, due, now())
            process = draw.choice(self._members).process
            process.run_queue.sample()
            if self._quiet or not process.running or len(process.unanswered) > MOST_WAITING:
                continue
            if draw.random() < 0.75:
                process.request("chat", text=f"#{next(self._lines)}{draw.choice(ENDINGS)}")
            elif draw.random() < 0.8:
                process.request("hand", raised=draw.random() < 0.7)
            else:
                process.request("hand", raised=False, target=draw.choice(self._members).name)


def record_apart(module: str, path: Path, *arguments: object) -> None:
    """Runs that module in network and mount namespaces of its own."""
    path.unlink(missing_ok=True)
    subprocess.run([*DIES_WITH_US, *NAMESPACE, "--mount", sys.executable, "-m", module,
                    path.resolve(), *map(str, arguments)], check=True,
                   cwd=Path(__file__).parents[3],
                   env={**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin"})


@contextmanager
def scratch_folder() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="outside-", ignore_cleanup_errors=True) as scratch:
        os.environ.update(XDG_STATE_HOME=scratch, TMPDIR=scratch)
        yield Path(scratch)

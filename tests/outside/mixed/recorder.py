"""Records a chaired meeting of three programs and two pages, whose servers fail too.

Everyone chats and raises hands throughout. In each episode some members and servers are killed,
paused or cut off, and a stranger comes to a closed door. It judges nothing.
"""

import asyncio
import itertools
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

from tests.outside.mixed.site import MEMBER_SEATS, PAGE_SEATS, VISITOR_SEATS, Node, Site
from tests.outside.network import NAMESPACE
from tests.outside.process import DIES_WITH_US, PATIENCE_S, until
from tests.outside.record import Json, RecordWriter, now
from tests.outside.stalls import note_lateness

EPISODES = 16
REQUESTS_A_SECOND = 15
MOST_WAITING = 60  # A page takes 100.
OUTAGE_S = 8.0
ENDINGS = ("", "", ' <b>"quoted"</b> \\', " żółć 灯 🏮", " long" * 100)


def _played(stats: Json) -> dict[tuple[str, str], int]:
    return {(row["track"], row["name"]): row.get("framesDecoded", 0)
            + row.get("totalSamplesReceived", 0) - row.get("concealedSamples", 0)
            for row in stats.get("media", ()) if row["name"]}


class Recorder:
    def __init__(self, program: Path, seed: int, path: Path, folder: Path) -> None:
        self._seed = seed
        self._path = path
        self._draw = random.Random(seed)
        self._record = RecordWriter(path)
        self._site = Site(program, folder, self._record, servers=3 if seed % 3 else 1)
        self._members = [Node(f"p{seat}", seat) for seat in MEMBER_SEATS]
        self._pages = [each for each in self._members if each.seat in PAGE_SEATS]
        self._chairs = self._members[0], self._pages[0]
        self._lines = itertools.count()
        self._quiet = False

    async def run(self) -> None:
        self._record.write("call", seed=self._seed, size=len(self._members), mixed=True,
                           episodes=EPISODES)
        applications = [await asyncio.create_subprocess_exec(
            sys.executable, "-m", "tests.outside.media", job, self._path, str(number),
            stdin=asyncio.subprocess.PIPE)
            for job, number in (("listen", max(VISITOR_SEATS)), ("speak_opus", self._seed))]
        start = now()
        await self._gather()
        async with asyncio.TaskGroup() as group:
            load = group.create_task(self._load())
            whole = await self._settle(start, "joining", 0)
            for number in range(EPISODES):
                whole = whole and await self._play(number)
            load.cancel()
        for node in self._members + self._site.servers:
            await node.process.end(SIGKILL)
        for application in applications:
            await application.communicate(b"\n")

    async def _gather(self) -> None:
        founder, *others = self._members
        for node in *self._site.servers, founder:
            await self._site.start(node, "new")
        await until(lambda: founder.process.last("applied", "index"))
        self._site.invite = founder.process.last("ready", "invite")
        for node in others:
            await self._site.start(node, "new")
            await until(lambda: node.process.last("state", "state") == "connected", 4 * PATIENCE_S)
        await founder.process.ask("promote", target=self._chairs[1].name)

    async def _play(self, number: int) -> bool:
        draw, site, start = self._draw, self._site, now()
        chair, door = draw.choice(self._chairs), draw.choice(("lobby", "lobby", "locked"))
        visitor = Node(f"v{number}", draw.choices(VISITOR_SEATS, (3, 1))[0])
        answer, loss = draw.choice(("admit", "admit", "turn_away")), draw.choice((0, 0, 10))
        host = [each for each in self._members if each.name == chair.process.last("host", "name")]
        members = draw.choice([host, host, *(draw.sample(self._members, n) for n in (1, 2, 4, 5))])
        servers = draw.sample(site.servers, draw.choice(
            (0, 1, 1, 1, 1, 2, 3) if len(site.servers) > 1 else (0, 0, 1)))
        # A lone server keeps its disk, and of three only one loses it. A page's identity is on
        # its disk, so with an empty one it is a visitor.
        faults = {each: draw.choice(("pause", "cut", "intact", "old", "empty")[:kinds])
                  for each, kinds in [
                      *((each, 4 if each in self._pages else 5) for each in members),
                      *zip(servers, (5 if len(site.servers) > 1 else 3, 3, 3))]}
        serving = [each for each in site.servers if each not in servers]
        site.serves_page = draw.choice(serving or site.servers)
        if not serving:  # Nobody could load the page.
            visitor.seat = VISITOR_SEATS[0]
        await chair.process.ask("door", to=door)
        self._quiet = False
        await asyncio.sleep(1)
        await self._strike(faults, loss)
        await site.start(visitor, "new")
        await self._endure(faults, quorum=2 * len(serving) > len(site.servers))
        await self._heal(faults, loss)
        await self._answer_door(chair, visitor, answer if door == "lobby" else None)
        label = " + ".join(f"{how}({node.name})" for node, how in faults.items())
        return await self._settle(start, label, loss)

    async def _strike(self, faults: dict[Node, str], loss: int) -> None:
        self._site.impair(loss, [node for node, how in faults.items() if how == "cut"])
        for node, how in self._draw.sample(list(faults.items()), len(faults)):
            if how == "pause":
                node.process.signal(SIGSTOP)
            elif how != "cut":
                await node.process.end(SIGKILL)
            await asyncio.sleep(self._draw.choice((0.05, 0.1, 0.5)))

    async def _endure(self, faults: dict[Node, str], quorum: bool) -> None:
        """With a quorum of servers, the faults last until the other members have gone on."""
        start = now()
        spared = [each for each in self._members if each not in faults]
        await asyncio.gather(self._all_chat(spared, PATIENCE_S * quorum), asyncio.sleep(
            self._draw.choice((0.1, 1, 3, OUTAGE_S)) if quorum else OUTAGE_S))
        self._record.write("outage", t=start, until=now(), quorum=quorum,
                           spared=[each.name for each in spared])

    async def _heal(self, faults: dict[Node, str], loss: int) -> None:
        """The servers come first, since a page is loaded from one."""
        self._site.impair(loss)
        for node, how in reversed(faults.items()):
            if how == "pause":
                node.process.signal(SIGCONT)
            elif how != "cut":
                await self._site.start(node, how)
            await asyncio.sleep(self._draw.choice((0, 0.1, 1)))

    async def _answer_door(self, chair: Node, visitor: Node, answer: str | None) -> None:
        """One who is admitted is later kicked. With no answer, the door is locked."""
        def is_in(*states: str) -> bool:
            return visitor.process.last("state", "state") in states or not visitor.process.running

        if answer:
            await until(lambda: visitor.name in (chair.process.last("meeting", "waiting") or ()),
                        2 * PATIENCE_S)
            await chair.process.ask(answer, target=visitor.name)
        if answer == "admit":
            await until(lambda: is_in("connected"))
            await chair.process.ask("kick", target=visitor.name)
        await until(lambda: is_in("kicked") or "error" in visitor.process.latest)
        await self._look([visitor])
        self._record.write("visit", name=visitor.name, answer=answer)
        await visitor.process.end(SIGKILL)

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


def record_mixed_call(program: Path, seed: int, path: Path) -> None:
    """A seed that 3 divides has one server, and any other three. The page is beside the program."""
    path.unlink(missing_ok=True)
    subprocess.run([*DIES_WITH_US, *NAMESPACE, "--mount", sys.executable, "-m", __name__,
                    program.resolve(), str(seed), path.resolve()], check=True,
                   cwd=Path(__file__).parents[3],
                   env={**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin"})


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="outside-", ignore_cleanup_errors=True) as scratch:
        os.environ.update(XDG_STATE_HOME=scratch, TMPDIR=scratch)
        asyncio.run(
            Recorder(Path(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3]), Path(scratch)).run())

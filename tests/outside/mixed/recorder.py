"""Records a chaired meeting of three programs and two pages, whose servers fail too.

In each episode a stranger comes to a closed door while the faults last.
"""

import asyncio
import sys
from pathlib import Path
from signal import SIGKILL

from tests.outside.mixed.meeting import Meeting, record_apart, scratch_folder
from tests.outside.mixed.site import VISITOR_SEATS, Node, Site
from tests.outside.process import PATIENCE_S, until
from tests.outside.record import RecordWriter, now

EPISODES = 16


class ChairedMeeting(Meeting):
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
        faults = self._draw_members() | self._draw_servers(site.servers)
        serving = [each for each in site.servers if each not in faults]
        site.serves_page = draw.choice(serving or site.servers)
        if not serving:  # Nobody could load the page.
            visitor.seat = VISITOR_SEATS[0]
        await chair.process.ask("door", to=door)
        self._quiet = False
        await asyncio.sleep(1)
        await self._strike(faults, loss)
        await site.start(visitor, "new")
        await self._endure([each for each in self._members if each not in faults],
                           quorum=2 * len(serving) > len(site.servers))
        await self._heal(faults, loss)
        await self._answer_door(chair, visitor, answer if door == "lobby" else None)
        await site.await_servers()
        label = " + ".join(f"{how}({node.name})" for node, how in faults.items())
        return await self._settle(start, label, loss)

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


def record_mixed_call(program: Path, seed: int, path: Path) -> None:
    """A seed that 3 divides has one server, and any other three. The page is beside the program."""
    record_apart(__name__, path, program.resolve(), seed)


def main(path: Path, program: Path, seed: int) -> None:
    with scratch_folder() as folder:
        record = RecordWriter(path)
        site = Site(program, folder, record, servers=3 if seed % 3 else 1)
        asyncio.run(ChairedMeeting(seed, path, record, site).run(EPISODES))


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]))

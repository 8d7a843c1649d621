"""Records a meeting that a backend owns, while the next release is rolled through the service.

Three programs and two pages attend with grants, and one page reaches the others only through TURN.
In each episode members, servers of both groups and TURN servers fail. Meanwhile a vote is held,
the owner and the members give orders, and a guest comes whose grant may be flawed.
"""

import asyncio
import sys
from pathlib import Path
from signal import SIGKILL

from tests.outside.mixed.meeting import FAULTS, Meeting, record_apart, scratch_folder
from tests.outside.mixed.site import VISITOR_SEATS, Node
from tests.outside.process import PATIENCE_S, until
from tests.outside.record import RecordWriter, now
from tests.outside.service.backend import FLAWS, User
from tests.outside.service.site import Service

# In that episode, the server at that place in each group is stopped and given that release.
ROLL = {1: (0, "next"), 2: (0, "this"), 3: (0, "next"), 4: (1, "next"), 5: (2, "next")}
FINALISED_IN = 6  # At the latest. Every earlier episode tries too, amid its faults.
MEMBERS_UPGRADED_IN = 8  # At the latest.
EPISODES = 10
CHOICES = ["Yes", "No", "Later"]


class OwnedMeeting(Meeting):
    def __init__(self, seed: int, path: Path, record: RecordWriter, site: Service) -> None:
        super().__init__(seed, path, record, site)
        self.group, self.demands_grants = seed % 2, seed % 4 < 2
        self._service = site
        self._relayed = self._pages[1]
        self._unfinalised = list(site.groups)
        self._flaws = self._draw.sample([*FLAWS, None, None], len(FLAWS) + 2)
        self._banned: list[str] = []  # Accounts.
        site.seats_without_udp = [self._relayed.seat]
        for member in self._members:
            role = "moderator" if member in self._chairs else "guest"
            site.backend.users[member.name] = User(f"account-{member.name}", role)
        if not self.demands_grants:  # The stock page takes no grant.
            site.stock_pages.add(self._relayed)

    async def _gather(self) -> None:
        site = self._service
        site.impair(0)
        for node in *site.servers, *site.turns:
            await site.start(node, "new")
        await site.await_servers()
        await site.create_calls(self.group, *["--demand-grants"] * self.demands_grants)
        for node in self._members:
            await site.start(node, "new")
            await until(lambda: node.process.last("state", "state") == "connected", 4 * PATIENCE_S)

    async def _play(self, number: int) -> bool:
        draw, site, start = self._draw, self._service, now()
        chair, loss = draw.choice(self._chairs), draw.choice((0, 0, 10))
        faults = self._draw_faults(number)
        serving = [each for each in site.groups[0] if each not in faults]
        site.serves_page = draw.choice(serving or site.groups[0])
        guest = self._invite_guest(number, may_be_page=bool(serving))
        muted = draw.choice([None, *self._members[1:3]])
        self._quiet = False
        if muted:
            await chair.process.ask("mute", target=muted.name)
        vote = (await chair.process.ask("open_vote", question=f"#{number}?",
                                        choices=CHOICES)).get("index", 0)
        await asyncio.sleep(1)
        self._cast(vote, draw.sample(self._members, 2))
        await self._strike(faults, loss)
        self._cast(vote, draw.sample(self._members, 3))
        await site.start(guest, "new")
        async with asyncio.TaskGroup() as meanwhile:
            meanwhile.create_task(site.order("title", f"owner #{number}"))
            await asyncio.gather(self._endure_faults(faults), self._finalise(set(faults)))
            self._install(number, faults)
            await self._heal(faults, loss)
        await self._all_chat(self._members, PATIENCE_S)
        self._cast(vote, self._members)
        await self._see_guest_off(guest, vote)
        await self._try_rights(number)
        await chair.process.ask("close_vote")
        if muted:
            await chair.process.ask("unmute", target=muted.name)
        await site.await_servers()
        if number == FINALISED_IN:
            await self._finalise(set())
        label = " + ".join(f"{how}({node.name})" for node, how in faults.items())
        whole = await self._settle(start, label, loss)
        await site.take_census()
        if whole and number % 3 == 0:
            await self._recount()
        return whole

    def _draw_faults(self, number: int) -> dict[Node, str]:
        draw, site, faults = self._draw, self._service, self._draw_members()
        if number == MEMBERS_UPGRADED_IN:
            faults |= {each: "intact" for each in self._members if each.release == "this"}
        for group in site.groups:
            faults |= self._draw_servers(group)
            if number in ROLL:
                faults[group[ROLL[number][0]]] = "stop"
        struck = draw.sample(site.turns, draw.choice((0, 1, 1, 1, 2)))
        return faults | {each: draw.choice(FAULTS[:3]) for each in struck}

    def _install(self, number: int, faults: dict[Node, str]) -> None:
        """Some members who restart have upgraded too, and none goes back."""
        for node, how in faults.items():
            if how == "stop":
                node.release = ROLL[number][1]
            elif node.is_member and how in FAULTS[2:] and (
                    number >= MEMBERS_UPGRADED_IN or self._draw.random() < 0.3):
                node.release = "next"

    async def _endure_faults(self, faults: dict[Node, str]) -> None:
        site = self._service
        spared = [each for each in self._members if each not in faults]
        stranded = [each for each in spared
                    if each is self._relayed and all(turn in faults for turn in site.turns)]
        await self._endure([each for each in spared if each not in stranded],
                           quorum=sum(each in faults for each in site.groups[self.group]) < 2,
                           stranded=stranded)

    async def _finalise(self, struck: set[Node]) -> None:
        """As the guide asks: first the group that serves the page."""
        while self._unfinalised:
            running = [each for each in self._unfinalised[0]
                       if each not in struck and each.release == "next"]
            if not running or not await self._service.finalise(running[0], struck):
                return
            self._service.owner.release = "next"
            self._unfinalised.pop(0)

    def _cast(self, vote: int, members: list[Node]) -> None:
        """Most members are asked more than once, and each time draw their choice anew."""
        for member in members:
            choice = self._draw.choice(CHOICES)
            if member.process.running:
                member.process.request("vote", vote=vote, choice=choice)

    def _invite_guest(self, number: int, may_be_page: bool) -> Node:
        seat = self._draw.choices(VISITOR_SEATS, (3, may_be_page))[0]
        guest = Node(f"v{number}", seat, "this" if number < FINALISED_IN else "next")
        flaw = self._flaws[(number - 1) % len(self._flaws)] if self._banned else None
        account = (self._banned[-1] if flaw == "banned"
                   else "account-p1" if flaw == "in_use" else f"account-{guest.name}")
        self._service.backend.users[guest.name] = User(account, flaw=flaw)
        return guest

    async def _see_guest_off(self, guest: Node, vote: int) -> None:
        """One who gets in tries to vote, though it came too late, and the owner then kicks it."""
        site, process = self._service, guest.process
        user = site.backend.users[guest.name]

        def has_come_to(state: str) -> bool:
            return (process.last("state", "state") == state or "error" in process.latest
                    or not process.running)

        await until(lambda: has_come_to("connected"), 2 * PATIENCE_S)
        if process.running and process.last("state", "state") == "connected":
            await process.ask("vote", vote=vote, choice=CHOICES[0])
            has_account = site.backend.has_grant_for(guest.name)
            await site.order("kick", f"--account={user.account}" if has_account else guest.name,
                             target=guest.name)
            self._banned += [user.account] * has_account
            await until(lambda: has_come_to("kicked"))
            if not self.demands_grants:  # There a kick makes a lobby of the door.
                await site.order("door", "open")
        self._record.write("guest", name=guest.name, flaw=user.flaw)
        await process.end(SIGKILL)

    async def _try_rights(self, number: int) -> None:
        await asyncio.gather(
            *(each.process.ask("title", text=f"{each.name} #{number}") for each in self._members),
            *(each.process.ask("door", to="open") for each in self._members),
            self._draw.choice(self._chairs).process.ask("replace_invite"))

    async def _recount(self) -> None:
        process = self._pages[0].process
        process.latest.pop("minutes", None)
        process.write({"do": "minutes"})
        await until(lambda: "minutes" in process.latest)
        minutes = process.last("minutes", "text") or ""
        code, output = await self._service.verify(minutes)
        lines = minutes.splitlines(keepends=True)
        ballot = next((line for line in lines if '"kind":"ballot"' in line), None)
        altered_code, _ = await self._service.verify("".join(
            line for line in lines if line is not ballot))
        self._record.write("recount", code=code, output=output, altered_code=altered_code)


def record_service_call(program: Path, next_program: Path, seed: int, path: Path) -> None:
    """Four seeds in a row put the call in each group, with and without a demand for grants."""
    record_apart(__name__, path, program.resolve(), next_program.resolve(), seed)


def main(path: Path, program: Path, next_program: Path, seed: int) -> None:
    with scratch_folder() as folder:
        record = RecordWriter(path)
        site = Service({"this": program, "next": next_program}, folder, record)
        meeting = OwnedMeeting(seed, path, record, site)
        asyncio.run(meeting.run(EPISODES, service=True, group=meeting.group,
                                demands_grants=meeting.demands_grants))


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), Path(sys.argv[3]), int(sys.argv[4]))

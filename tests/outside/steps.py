"""Carries out the steps of a plan: the faults, and what people ask of a call."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from tests.outside.call import Call, Member
from tests.outside.network import RENDEZVOUS_SEAT, Network, Pair
from tests.outside.plan import FAULTS, SPEAKERS, Step
from tests.outside.process import PATIENCE_S, until
from tests.outside.record import Json, now

CROWD = 30
MISLAID_S = 9.0  # Twice as long as a call takes to resume from its disks.
PARTED_S = 1.5  # For each part of a split call to have a root of its own.


def _pairs(inside: list[Member], outside: set[int], action: str) -> list[Pair]:
    """What an action cuts: the way `_in`, the way `_out`, or else both."""
    inward = [(seat, each.seat) for seat in outside for each in inside]
    outward = [(b, a) for a, b in inward]
    return inward * (not action.endswith("_out")) + outward * (not action.endswith("_in"))


class Steps:
    def __init__(self, call: Call, network: Network) -> None:
        self._call = call
        self._network = network

    async def take(self, step: Step) -> None:
        await asyncio.sleep(step.at)
        for_good = step.action in ("kill_for_good", "kick", "kick_across", "fibre")
        spared = self._call.moderators() if for_good and not self._call.tiny else ()
        member = self._call.pick("speaker" if step.action == "mute" else step.role, but=spared)
        if member is None:
            return
        if step.action in FAULTS:
            self._call.struck = member.seat
        if step.action.startswith("restart_"):
            await self._restart(member, step)
        elif step.action.startswith(("mislay_", "risk_")):
            await self._mislay(member, step)
        elif step.action.startswith("blackout_"):
            await self._blackout(member, step)
        elif step.action in FAULTS and step.action.startswith(("cut_", "split")):
            await self._cut(member, step)
        elif step.action.startswith("divide"):
            await self._divide(member, step)
        elif step.action.startswith(("disk_", "most_disks_")):
            await self._fail_disks(member, step)
        else:
            await getattr(self, f"_{step.action}")(member, step)

    @contextmanager
    def _fault(self, kind: str, *members: Member) -> Iterator[None]:
        start = now()
        for member in members:
            member.busy = True
        yield
        for member in members:
            member.busy = False
        self._call.record.write("fault", t=start, until=now(), kind=kind,
                                names=[member.name for member in members])

    async def _restart(self, member: Member, step: Step) -> None:
        with self._fault(step.action, member):
            await member.process.end(SIGKILL)
            if step.action == "restart_intact":
                await self._call.back_up(member)
            await asyncio.sleep(step.seconds)
            await self._call.start(member, step.action.removeprefix("restart_"))

    async def _mislay(self, member: Member, step: Step) -> None:
        """It comes back with a bad folder. After a `mislay` it always finds its own again."""
        how, _, disk = step.action.partition("_")
        with self._fault(step.action, member):
            await member.process.end(SIGKILL)
            await asyncio.sleep(step.seconds)
            await self._call.start(member, disk)
            await self._find_folder(member, must_stop=how == "mislay")

    async def _founding_disk(self, _: Member, step: Step) -> None:
        """The creator is its call's only voter on this disk, and must not act on that."""
        founder = self._call.seats[0]
        with self._fault("restart_founding", founder):
            await founder.process.end(SIGKILL)
            await asyncio.sleep(step.seconds)
            await self._call.start(founder, "founding")
            await until(lambda: founder.process.last("state", "state") == "connected", MISLAID_S)

    async def _majority_with(self, member: Member) -> list[Member]:
        """The fewest voters whose loss leaves the rest no majority. Speakers go last."""
        everyone = self._call.running()
        stats = await self._call.stats(everyone)
        voters = [each for each in self._call.draw.sample(everyone, len(everyone))
                  if stats[each.name].get("voter")]
        voters.sort(key=lambda each: (each is not member, each.seat < SPEAKERS))
        seats = 3 if len(voters) == 2 else len(voters)  # The keeper has a pair's third.
        return voters[:(seats + 1) // 2]

    async def _kill_majority(self, member: Member, step: Step) -> None:
        lost = await self._majority_with(member)
        with self._fault("lose_majority", *lost):
            await asyncio.gather(*(each.process.end(SIGKILL) for each in lost))
            await asyncio.sleep(step.seconds)
        for each in lost:
            await self._call.start(each, "intact")

    async def _freeze_majority(self, member: Member, step: Step) -> None:
        lost = await self._majority_with(member)
        with self._fault("lose_majority", *lost), self._fault("pause", *lost):
            for each in lost:
                each.process.signal(SIGSTOP)
            await asyncio.sleep(step.seconds)
        for each in lost:
            each.process.signal(SIGCONT)

    async def _fail_disks(self, member: Member, step: Step) -> None:
        whose, _, how = step.action.rpartition("_")
        lost = [member] if whose == "disk" else await self._majority_with(member)
        with self._call.disks.failing(how, *(each.name for each in lost)):
            with self._fault(whose, *lost):
                await asyncio.sleep(step.seconds)

    async def _part_with(self, member: Member) -> list[Member]:
        """One of two parts that each have a speaker. It has a minority of the voters, if it can."""
        call = self._call
        others = [each for each in call.running() if each is not member]
        stats = await call.stats(call.running())
        call.draw.shuffle(others)
        speakers = [each for each in others if each.seat < SPEAKERS]
        rest = [each for each in others if each.seat >= SPEAKERS]
        guests = [each for each in rest if not stats[each.name].get("voter") and not each.moderator]
        partner = speakers[0] if member.seat >= SPEAKERS else (rest or speakers)[0]
        return list(dict.fromkeys([member, partner, *guests[:len(guests) // 2]]))

    async def _part(self, inside: list[Member], action: str, kind: str, seconds: float) -> None:
        outside = set(self._call.seats) - {each.seat for each in inside}
        with self._network.cut(_pairs(inside, outside, action)), self._fault(kind, *inside):
            await asyncio.sleep(seconds)

    async def _divide(self, member: Member, step: Step) -> None:
        await self._part(await self._part_with(member), step.action, step.action, step.seconds)

    async def _kick_across(self, member: Member, step: Step) -> None:
        """The rest kick it, while its part of the call goes on and cannot know."""
        inside = await self._part_with(member)
        split = asyncio.create_task(self._part(inside, "split", "split", step.seconds))
        await asyncio.sleep(PARTED_S)
        await self._kick(member, step)
        await split

    async def _mute_overheard(self, member: Member, step: Step, missed: bool = False) -> None:
        """The rest mute it. Its part hears them, at once or only later, and cannot answer."""
        inside = await self._part_with(member)
        unheard = asyncio.create_task(self._part(inside, "split_out", "split", step.seconds))
        deaf = [asyncio.create_task(self._part(inside, "split_in", "split", 2 * PARTED_S))
                for _ in range(missed)]
        await asyncio.sleep(PARTED_S)
        await self._order("mute", target=member.name)
        await asyncio.gather(*deaf)
        with self._fault("overhear", *inside):
            await unheard
        await self._order("unmute", target=member.name)

    async def _mute_missed(self, member: Member, step: Step) -> None:
        await self._mute_overheard(member, step, missed=True)

    async def _leave_cut_off(self, member: Member, step: Step) -> None:
        with self._network.cut(_pairs([member], set(self._call.seats), "cut_both")):
            with self._fault("cut_both", member):
                await asyncio.sleep(step.seconds)
                await member.process.end(SIGTERM)
        await self._call.start(member, "intact")

    async def _leave_hung(self, member: Member, step: Step) -> None:
        with self._call.disks.failing("hung", member.name):
            await asyncio.sleep(step.seconds)
            await member.process.end(SIGTERM)
        await self._call.start(member, "intact")

    async def _idle(self, _: Member, step: Step) -> None:
        await asyncio.sleep(step.seconds)

    async def _watch(self, _: Member, step: Step) -> None:
        """Four listeners each wish for something else. The others keep the defaults."""
        call = self._call
        listeners = call.draw.sample(call.running(), min(call.size, 4))
        seen = [each.name for each in call.running()
                if each.seat < call.cameras and each is not listeners[0]]
        wishes: list[Json] = [{"tiles": 2, "pin": [seen[-1]]}, {"tiles": 1},
                              {"max_kbps": call.draw.choice((600, 1500))}, {"tiles": 0}]
        await asyncio.gather(*(each.process.ask("watch", **wish)
                               for each, wish in zip(listeners, wishes)))
        await asyncio.sleep(step.seconds)
        call.record.write("view")
        await asyncio.sleep(0.1)
        await asyncio.gather(*(each.process.ask("watch", tiles=None, pin=None, max_kbps=None)
                               for each in listeners))

    async def _blackout(self, host: Member, step: Step) -> None:
        """A power cut that spoils the disk of the host of two. An old one may go unnoticed."""
        everyone = self._call.running()
        disk = step.action.removeprefix("blackout_")
        with self._fault("power_cut", *everyone):
            await asyncio.gather(*(member.process.end(SIGKILL) for member in everyone))
            for member in self._call.draw.sample(everyone, len(everyone)):
                await self._call.start(member, disk if member is host else "intact")
            await self._find_folder(host, must_stop=disk == "empty")

    async def _find_folder(self, member: Member, must_stop: bool) -> None:
        """Gives the member its own folder back, unless the call may go on without it and has."""
        await asyncio.sleep(MISLAID_S)
        if must_stop or all(each.process.last("state", "state") == "disconnected"
                            for each in self._call.running()):
            await member.process.end(SIGKILL)
            await self._call.start(member, "found")

    async def _kill_for_good(self, member: Member, step: Step) -> None:
        with self._fault(step.action, member):
            await member.process.end(SIGKILL)
            await asyncio.sleep(step.seconds)
            await self._call.admit(member.seat)

    async def _power_cut(self, unlucky: Member, step: Step) -> None:
        everyone = self._call.running()
        disk = self._call.draw.choice(("intact", "old", "empty"))
        with self._fault(step.action, *everyone):
            await asyncio.gather(*(member.process.end(SIGKILL) for member in everyone))
            for member in self._call.draw.sample(everyone, len(everyone)):
                await self._call.start(member, disk if member is unlucky else "intact")

    async def _pause(self, member: Member, step: Step) -> None:
        with self._fault("pause", member):
            member.process.signal(SIGSTOP)
            await asyncio.sleep(step.seconds)
            member.process.signal(SIGCONT)

    async def _cut(self, member: Member, step: Step) -> None:
        call = self._call
        inside = [member]
        outside = set(call.seats) - {member.seat}
        if step.action.startswith("split"):
            others = [each for each in call.running() if each is not member and not each.busy]
            inside += call.draw.sample(others, call.draw.randint(0, len(others) // 2))
            outside -= {each.seat for each in inside}
        elif "link" in step.action:
            neighbour = (call.named(member.process.last("parent", "name"))
                         or call.draw.choice(call.children(member) or [member]))
            outside &= {neighbour.seat}
        pairs = _pairs(inside, outside, step.action)
        with self._fault(step.action, *inside), self._network.cut(pairs):
            await asyncio.sleep(step.seconds)

    async def _no_rendezvous(self, _: Member, step: Step) -> None:
        with self._network.cut((seat, RENDEZVOUS_SEAT) for seat in self._call.seats):
            await asyncio.sleep(step.seconds)

    async def _move(self, member: Member, _: Step) -> None:
        parent = self._call.named(member.process.last("parent", "name"))
        mover = member if parent else self._call.pick("anyone", but=(member,))
        target = self._call.pick("leaf", but=(mover, parent))
        if mover and target:
            await mover.process.ask("move", to=target.name)

    async def _adopt(self, member: Member, _: Step) -> None:
        mover = self._call.pick("leaf", but=(member, self._call.host(),
                                             *self._call.children(member)))
        if mover:
            await mover.process.ask("move", to=member.name)

    async def _doomed_move(self, _: Member, step: Step) -> None:
        target = self._call.pick("leaf")
        assert target
        feeder = self._call.named(target.process.last("parent", "name"))
        mover = self._call.pick("leaf", but=(target, feeder, self._call.host()))
        assert mover
        # Naming its present parent keeps the host's advice from moving it meanwhile.
        await mover.process.ask("move", to=mover.process.last("parent", "name"))
        with self._fault("pause", target):
            target.process.signal(SIGSTOP)
            await asyncio.sleep(0.01)
            await mover.process.ask("move", to=target.name)
            target.process.signal(SIGCONT)

    async def _crowd(self, member: Member, _: Step) -> None:
        """Many ask for one peer's few slots at once, while it reports how many it has given."""
        others = [each for each in self._call.running() if each is not member]
        moves = asyncio.gather(*(each.process.ask("move", to=member.name) for each in
                                 self._call.draw.sample(others, min(CROWD, len(others)))))
        while not moves.done():
            member.process.write({"do": "stats"})
            await asyncio.sleep(0.01)

    async def _fibre(self, member: Member, step: Step) -> None:
        with self._fault("leave", member):
            await member.process.end(SIGTERM)
        newcomer = await self._call.admit(member.seat, fibre=True)
        await until(lambda: newcomer.process.last("state", "state") == "connected")
        await self._crowd(newcomer, step)
        await until(lambda: self._call.host() is newcomer, 5)

    async def _transfer(self, member: Member, _: Step) -> None:
        host = self._call.host()
        successor = self._call.pick("anyone", but=(host,)) if member is host else member
        asker = self._call.draw.choice((host, self._call.pick("moderator")))
        if asker and successor:
            await asker.process.ask("transfer_host", to=successor.name)

    async def _leave(self, member: Member, step: Step) -> None:
        with self._fault("leave", member):
            await member.process.end(SIGTERM)
            await asyncio.sleep(step.seconds)
            await self._call.start(member, "intact")

    async def _sleep(self, member: Member, step: Step) -> None:
        member.process.latest.pop("ready_to_sleep", None)
        member.process.write({"do": "sleep"})
        await until(lambda: "ready_to_sleep" in member.process.latest)
        await self._pause(member, step)
        await member.process.ask("network_changed")

    async def _order(self, do: str, **fields: str) -> bool:
        """Has moderators give the order until one of them lives to learn its fate."""
        for _ in range(3):
            moderator = self._call.pick("moderator")
            if moderator:
                process = moderator.process
                answer = await process.ask(do, **fields)
                if answer or process.running:  # One that stays silent has no call to ask.
                    return bool(answer.get("event") == "acked")
        return False

    async def _order_with_new_invite(self, do: str, **fields: str) -> bool:
        """Nobody is on the way in meanwhile, since the old invite would rightly be refused."""
        call = self._call
        async with call.door:
            await until(lambda: all(each.process.last("applied", "index")
                                    for each in call.running()), 3)
            known = call.printed_invites()
            acked = await self._order(do, **fields)
            if await until(lambda: call.printed_invites() - known, PATIENCE_S if acked else 1):
                call.invite = (call.printed_invites() - known).pop()
        return acked

    async def _mute(self, member: Member, step: Step) -> None:
        await self._order("mute", target=member.name)
        await asyncio.sleep(step.seconds)
        await self._order("unmute", target=member.name)

    async def _kick(self, member: Member, _: Step) -> None:
        with self._fault("kick", member):
            kicked = await self._order_with_new_invite("kick", target=member.name)
            # While a cut lasts, those who know of the kick may be unable to tell it.
            await until(lambda: not (member.process.running and self._network.cuts), 2 * PATIENCE_S)
            if await until(lambda: not member.process.running, PATIENCE_S if kicked else 1):
                await self._call.start(member, self._call.draw.choice(("intact", "empty")))
                await until(lambda: not member.process.running, 3)
            await member.process.end(SIGKILL)
            await self._call.admit(member.seat)

    async def _usurp(self, member: Member, _: Step) -> None:
        commoner = self._call.pick("anyone", but=self._call.moderators())
        if commoner:
            await commoner.process.ask(self._call.draw.choice(("mute", "kick")), target=member.name)

    async def _replace_invite(self, _member: Member, _step: Step) -> None:
        await self._order_with_new_invite("replace_invite")
        for member in self._call.seats.values():
            member.invite = self._call.invite

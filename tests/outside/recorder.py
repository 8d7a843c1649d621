"""Takes a real call through a plan and writes the record. It judges nothing."""

import asyncio
import itertools
import os
import pickle
import random
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.outside.call import MODERATORS, Call, Member
from tests.outside.network import NAMESPACE, RENDEZVOUS, Network
from tests.outside.plan import FAR_LINKS, Episode, Plan
from tests.outside.process import DIES_WITH_US, PATIENCE_S, until
from tests.outside.record import RecordWriter, now
from tests.outside.stalls import RunQueueWatch, note_lateness
from tests.outside.steps import Steps
from tests.outside.tree import tree_defect

CHATS_A_SECOND = 20
CHAT_ENDINGS = ("", "", "", ' "quoted" \\ \n\t\x1b[2J', " żółć 灯 🏮", " long" * 170)
AFTERMATH_S = 1.0


class Recorder:
    def __init__(self, program: Path, plan: Plan, path: Path, folder: Path) -> None:
        self._program = program
        self._plan = plan
        self._path = path
        self._home = f"XDG_STATE_HOME={folder.absolute()}/rendezvous"
        self._record = RecordWriter(path)
        self._network = Network()
        self._call = Call(program, folder, self._record, plan)
        self._backed_up: set[str] = set()
        self._plumbing: list[RunQueueWatch] = []
        if plan.delay_ms:
            pids = self._network.add_delay(program.with_name("impair"), plan.size, plan.delay_ms,
                                           self._call.draw)
            self._plumbing += [RunQueueWatch(self._record, "network", pid) for pid in pids]
        for seat, kbps in enumerate(self._call.shaped_kbps):
            draw = self._call.draw
            link = {"queue_ms": draw.choice((50, 100, 500)),
                    "mtu": draw.choice((1280, 1400, 1500))}
            up = {**link, "kbps": kbps, "burst_kb": draw.choice((0, 0, 100))}
            self._network.shape(seat, up, {**link, "kbps": 4 * kbps})
            self._record.write("uplink", seat=seat, **up)

    async def run(self) -> None:
        plan = self._plan
        self._record.write("call", seed=plan.seed, size=plan.size, cameras=plan.cameras,
                           uplink_kbps=min(plan.shaped_kbps or plan.uplinks_kbps),
                           far=plan.delay_ms == FAR_LINKS, episodes=len(plan.episodes))
        rendezvous = await asyncio.create_subprocess_exec(
            *DIES_WITH_US, "env", self._home, self._program, "rendezvous", "--listen", RENDEZVOUS,
            stdout=asyncio.subprocess.DEVNULL)
        applications = [await asyncio.create_subprocess_exec(
            sys.executable, "-m", "tests.outside.media", job, self._path, *map(str, arguments),
            stdin=asyncio.subprocess.PIPE, start_new_session=True)
            for job, arguments in (("listen", [plan.size]), ("speak", [plan.seed, plan.cameras]))]
        async with asyncio.TaskGroup() as group:
            background = [group.create_task(self._watch()), group.create_task(self._chat())]
            await self._gather()
            for episode in (Episode("joining", 0, ()), *plan.episodes):
                if not await self._play(episode):
                    break
            await asyncio.sleep(AFTERMATH_S)  # The last episode's media is still on its way.
            for task in background:
                task.cancel()
        await asyncio.gather(*(each.process.end(signal.SIGKILL) for each in self._call.running()))
        for application in applications:
            await application.communicate(b"\n")
        rendezvous.terminate()
        await rendezvous.wait()

    async def _gather(self) -> None:
        call = self._call
        creator = await call.admit(0)
        await until(lambda: creator.process.last("ready", "invite"))
        call.invite = creator.invite = creator.process.last("ready", "invite")
        await until(lambda: creator.process.last("applied", "index"))
        await call.back_up(creator, "founding")
        for seat in range(1, call.size):
            await call.admit(seat)
        await until(lambda: all(each.process.last("state", "state") == "connected"
                                for each in call.running()))
        creator.moderator = True
        await self._promote(call.draw.sample(call.running()[1:], min(MODERATORS, call.size) - 1))

    async def _promote(self, members: list[Member]) -> None:
        for member in members:
            moderator = self._call.pick("moderator")
            assert moderator
            answer = await moderator.process.ask("promote", target=member.name)
            member.moderator = answer.get("event") == "acked"

    async def _play(self, episode: Episode) -> bool:
        start = now()
        if self._call.tiny:  # Who has a seat decides what a survivor may acknowledge.
            await self._call.stats(self._call.running())
        self._network.set_loss(episode.loss, episode.burst_ms)
        await asyncio.gather(*map(Steps(self._call, self._network).take, episode.steps))
        healed = now()
        whole = await self._settle()
        if whole:
            if self._call.tiny:
                await self._promote([each for each in self._call.running() if not each.moderator])
            await asyncio.sleep(AFTERMATH_S)
            for member in self._call.running()[:3]:
                await member.process.scrape()
        for burst in self._network.take_bursts():
            self._record.write("burst", **burst)
        self._record.write("episode", t=start, healed=healed, until=now(), kind=episode.kind,
                           loss=episode.loss, burst_ms=episode.burst_ms, label=episode.label(),
                           whole=whole)
        await self._back_up_newcomers()
        return whole

    async def _settle(self) -> bool:
        """Waits until all is answered and applied, and the members report one tree."""
        deadline = now() + PATIENCE_S
        members = self._call.running()
        processes = [member.process for member in members]
        waiting = [(each, set(each.unanswered)) for each in processes]
        await until(lambda: not any(each.unanswered & asked for each, asked in waiting))
        newest = max(each.last("applied", "index") or 0 for each in self._call.processes)
        await until(lambda: all((each.last("applied", "index") or 0) >= newest
                                for each in processes), deadline - now())
        while True:
            stats = await self._call.stats(members)
            if now() > deadline:
                return False
            if tree_defect(stats) is None and not await self._unmute_leftovers():
                return True
            await asyncio.sleep(0.25)

    async def _unmute_leftovers(self) -> bool:
        """A mute whose moderator died unanswered may have landed after its unmute."""
        moderator = self._call.pick("moderator")
        assert moderator
        muted = [each["name"] for each in moderator.process.last("stats", "members")
                 if each["muted"]]
        for name in muted:
            await moderator.process.ask("unmute", target=name)
        return bool(muted)

    async def _back_up_newcomers(self) -> None:
        newcomers = [each for each in self._call.running() if each.name not in self._backed_up]
        for member in newcomers:
            self._backed_up.add(member.name)
            await self._call.back_up(member)
        if newcomers:  # The copy froze them for a moment, which is no part of the next episode.
            await asyncio.sleep(AFTERMATH_S)

    async def _chat(self) -> None:
        draw = random.Random(self._plan.seed)
        for number in itertools.count():
            await asyncio.sleep(draw.expovariate(CHATS_A_SECOND))
            if members := self._call.running():
                process = draw.choice(members).process
                line = process.request("chat", text=f"#{number}{draw.choice(CHAT_ENDINGS)}")
                if draw.random() < 0.05:
                    asyncio.get_running_loop().call_later(draw.random(), process.write, line)

    async def _watch(self) -> None:
        for turn in itertools.count():
            due = now() + 0.02
            await asyncio.sleep(0.02)
            note_lateness(self._record, due, now())
            for watch in self._plumbing:
                watch.sample()
            for member in self._call.running():
                if (turn + member.seat) % 10 == 0:
                    member.process.run_queue.sample()


def _record(program: Path, plan: Plan, path: Path) -> None:
    with tempfile.TemporaryDirectory(prefix="outside-") as folder:
        asyncio.run(Recorder(program, plan, path, Path(folder)).run())


def record_call(program: Path, plan: Plan, path: Path) -> None:
    """Runs the recorder in a network namespace of its own."""
    path.unlink(missing_ok=True)
    subprocess.run([*DIES_WITH_US, *NAMESPACE, sys.executable, "-m", __name__], check=True,
                   input=pickle.dumps((program.resolve(), plan, path.resolve())),
                   cwd=Path(__file__).parents[2],
                   env={**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin"})


if __name__ == "__main__":
    _record(*pickle.load(sys.stdin.buffer))

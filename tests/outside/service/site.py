"""A whole service: two groups of three servers in two releases, two TURN servers and a backend."""

import asyncio
import json
import re
import subprocess
from pathlib import Path
from urllib.parse import urlencode

from tests.outside.mixed.site import (ORIGIN, OWNER_SEAT, PAGE_SEATS, Node, Site, address, at, get,
                                      names, urls)
from tests.outside.process import DIES_WITH_US
from tests.outside.record import Json, RecordWriter, now
from tests.outside.service.backend import Backend

TURN_SEATS, BACKEND_SEAT = (20, 21), 22
TURN_SETTINGS = Path(__file__).parents[3] / "packaging/turnserver.conf"
GROUPS_ARE_READ_S = 2.5


class Service(Site):
    def __init__(self, programs: dict[str, Path], folder: Path, record: RecordWriter) -> None:
        super().__init__(programs["this"], folder, record, 6, (*TURN_SEATS, BACKEND_SEAT))
        self.groups = self.servers[:3], self.servers[3:]
        self.turns = [Node(f"turn{n}", seat) for n, seat in enumerate(TURN_SEATS)]
        self.backend = Backend(folder, record, address(BACKEND_SEAT), {
            release: program.with_name("page") for release, program in programs.items()})
        self.stock_pages: set[Node] = set()  # Other pages use the backend's application.
        self.owner = Node("owner", OWNER_SEAT)
        self._programs = programs
        self._first_page = ""
        (folder / "turn.secret").write_text("sesame\n")
        self.backend.other_device = self._device_of(folder / "elsewhere")
        self._weigh(0)

    async def create_calls(self, group: int, *options: str) -> None:
        """One in that group, which is recorded. The weight then goes to the other group for one."""
        self._first_page = self._page_base(self.servers[0])
        made = []
        for weighted in group, 1 - group:
            self._weigh(weighted)
            await asyncio.sleep(GROUPS_ARE_READ_S)
            code, output = await self._run(self.owner, "create", *options,
                                           f"--rendezvous={urls(self.servers[:1])}",
                                           f"--owner={self.backend.key}")
            assert code == 0, output
            made.append(json.loads(output))
            self._record.write("created", group=weighted, call=made[-1]["call"])
        self.invite = made[0]["invite"]
        self.backend.call, self.backend.other_call = (each["call"] for each in made)

    async def order(self, *words: str, **about: object) -> None:
        start = now()
        code, output = await self._run(self.owner, "order", *words, f"--owner={self.backend.key}",
                                       f"--invite={self.invite}")
        self._record.write("order", t=start, until=now(), words=words, code=code, output=output,
                           **about)

    async def finalise(self, server: Node, struck: set[Node]) -> bool:
        start, group = now(), self._group_of(server)
        code, output = await self._ask(server, "finalise")
        self._record.write("finalise", t=start, until=now(), group=group, code=code, output=output,
                           releases=[each.release for each in self.groups[group]],
                           struck=[each.name for each in self.groups[group] if each in struck])
        return code == 0

    async def verify(self, minutes: str) -> tuple[int, str]:
        (file := self._folder / "minutes.jsonl").write_text(minutes)
        return await self._run(self.owner, "verify", str(file), f"--call={self.backend.call}")

    async def take_census(self) -> None:
        for server in self.servers:
            code, listing = await self._ask(server, "records")
            stored: list[Json] = [json.loads(line) for line in listing.splitlines()
                                  if line.startswith("{")]
            self._record.write("census", name=server.name, group=self._group_of(server),
                               release=server.release, page=self._page_release(server),
                               calls=[each["record"] for each in stored],
                               refusal=f"exit {code}: {listing}" if code else None)

    def _command(self, node: Node, disk: Path) -> list[str]:
        if node in self.turns:
            return self._turn(node, disk)
        if node in self.servers:
            turns = ",".join(f"turn:{address(each.seat)}:3478{transport}" for each in self.turns
                             for transport in ("", "?transport=tcp"))
            return [*self._server(node, disk, self.groups[self._group_of(node)]),
                    f"--groups-file={self._folder / 'groups'}", f"--turn={turns}",
                    f"--turn-secret-file={self._folder / 'turn.secret'}",
                    f"--allow-origin={self.backend.origin}"]
        if node in self.stock_pages:
            node.release = self._page_release(self.serves_page)
            return super()._command(node, disk)
        granted = self.backend.has_grant_for(node.name)
        if node.seat in PAGE_SEATS:
            asked = {"name": node.name, "invite": self.invite, "server": ORIGIN,
                     "release": node.release, "granted": "yes" * granted}
            return self._page(node, disk, f"{self.backend.origin}/#{urlencode(asked)}")
        if not granted:
            return self._peer(node, disk)
        grant = self.backend.grant(node.name, self._device_of(disk))
        return [*self._peer(node, disk), f"--grant={grant}"]

    def _turn(self, node: Node, disk: Path) -> list[str]:
        ip = address(node.seat)
        return ["turnserver", "-c", str(TURN_SETTINGS), "--static-auth-secret=sesame",
                f"--listening-ip={ip}", f"--relay-ip={ip}", "--relay-threads=1", "--no-tls",
                f"--pidfile={disk}.pid", f"--db={disk}.db", f"--log-file={disk}.log",
                "--simple-log", "--no-stdout-log"]

    def _program_of(self, node: Node) -> Path:
        return self._programs[node.release]

    def _group_of(self, server: Node) -> int:
        return int(server in self.groups[1])

    def _weigh(self, weighted: int) -> None:
        (draft := self._folder / "groups.new").write_text("".join(
            f"{int(number == weighted)} {names(group)} {urls(group)}\n"
            for number, group in enumerate(self.groups)))
        draft.rename(self._folder / "groups")

    def _device_of(self, disk: Path) -> str:
        return subprocess.check_output([self._program, "key", f"{disk}.key"], text=True).strip()

    def _page_base(self, server: Node) -> str:
        return "".join(re.findall('<base href="(.+?)"', get(server, 8080, "/")))

    def _page_release(self, server: Node) -> str:
        return {self._first_page: "this", "": "none"}.get(self._page_base(server), "next")

    async def _ask(self, server: Node, command: str) -> tuple[int, str]:
        return await self._run(server, command, f"--state-dir={self._folder / server.name}")

    async def _run(self, node: Node, *words: str) -> tuple[int, str]:
        """The exit code, and stdout or else stderr."""
        child = await asyncio.create_subprocess_exec(
            *at(node.seat), *DIES_WITH_US, self._program_of(node), *words,
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        output, errors = await child.communicate()
        code = await child.wait()
        return code, (errors if code else output).decode()

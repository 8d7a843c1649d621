"""One run of `lanternhall start` or `join`, with everything that passes its pipes recorded."""

import asyncio
import json
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from signal import SIGKILL, SIGTERM, Signals
from typing import Any

from tests.outside.record import Json, RecordWriter, now
from tests.outside.stalls import RunQueueWatch

DIES_WITH_US = ("setpriv", "--pdeathsig", "KILL")
PATIENCE_S = 30.0


async def until(condition: Callable[[], object], seconds: float = PATIENCE_S) -> bool:
    """Only paces the recorder. Whether the wait was too long is for the judge to say."""
    deadline = now() + seconds
    while not condition() and now() < deadline:
        await asyncio.sleep(0.02)
    return bool(condition())


class Process:
    def __init__(self, record: RecordWriter, run: int, child: asyncio.subprocess.Process,
                 stderr: Path) -> None:
        self.run = run
        self.running = True
        self.latest: dict[str, Json] = {}  # The last event of each kind.
        self.unanswered: set[str] = set()
        self.run_queue = RunQueueWatch(record, run, child.pid)
        self._record = record
        self._child = child
        self._answers: dict[str, Json] = {}
        self._requests = 0
        self._owes_devices = False
        self._reader = asyncio.create_task(self._read(stderr))

    def last(self, event: str, field: str) -> Any:
        return self.latest.get(event, {}).get(field)

    def write(self, line: Json) -> None:
        assert self._child.stdin
        if self.running and not self._child.stdin.is_closing():
            self._record.write("request", run=self.run, line=line)
            self._child.stdin.write(json.dumps(line, ensure_ascii=False).encode() + b"\n")

    def request(self, do: str, **fields: object) -> Json:
        self._requests += 1
        # An id and content that an earlier run has used would be a retry.
        line: Json = {"do": do, "request": f"r{self.run}.{self._requests}", **fields}
        self.unanswered.add(line["request"])
        self.write(line)
        return line

    async def ask(self, do: str, **fields: object) -> Json:
        """Returns the answer, which is empty if the process ends or stays silent."""
        request = self.request(do, **fields)["request"]
        await until(lambda: request in self._answers or not self.running, 2 * PATIENCE_S)
        return self._answers.get(request, {})

    def signal(self, number: Signals) -> None:
        if self._child.returncode is None:
            if number in (SIGKILL, SIGTERM):
                self._record.write("signal", run=self.run, signal=number.name[3:])
            with suppress(ProcessLookupError):  # It has just ended.
                os.killpg(self._child.pid, number)  # A browser is many processes.

    async def end(self, number: Signals) -> None:
        self.signal(number)
        if not await until(lambda: not self.running):
            self.signal(SIGKILL)
        await self._reader

    async def scrape(self) -> None:
        host, port = self.last("ready", "metrics").split(":")
        reader, writer = await asyncio.open_connection(host, int(port))
        writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
        body = (await reader.read()).decode().partition("\r\n\r\n")[2]
        writer.close()
        samples = (line.split() for line in body.splitlines() if not line.startswith("#"))
        self._record.write("metrics", run=self.run,
                           values={name: float(value) for name, value in samples})

    def _keep_devices_on(self, line: Json) -> None:
        """As a program does that means to be heard again after a mute or an absence."""
        all_went_off = line["event"] == "microphone_off" and line["all_devices"]
        # After an absence it refuses requests until it is back, which may be in its next run.
        self._owes_devices |= all_went_off or "is still switched off" in line.get("why", "")
        if self._owes_devices and (all_went_off and line["by"] or line.get("state") == "connected"):
            self._owes_devices = False
            self.request("devices", microphone=True, camera=True, screen=True)

    async def _read(self, stderr: Path) -> None:
        assert self._child.stdin and self._child.stdout
        async for text in self._child.stdout:
            try:
                line = json.loads(text.decode("ascii"))
                self.latest[line["event"]] = line
            except (ValueError, KeyError, TypeError):
                self._record.write("garbage", run=self.run, text=repr(text))
                continue
            if line["event"] == "stats":  # The roster would be most of a large call's record.
                line = {key: value for key, value in line.items() if key != "members"}
            self._record.write("event", run=self.run, line=line)
            self._keep_devices_on(line)
            if line["event"] in ("acked", "refused"):
                self._answers[line["request"]] = line
                self.unanswered.discard(line["request"])
        code = await self._child.wait()
        self.running = False
        self._child.stdin.close()
        with suppress(BrokenPipeError):  # A request raced with its death.
            await self._child.stdin.wait_closed()
        self._record.write("exited", run=self.run, code=code,
                           stderr=stderr.read_text(errors="replace")[-2000:])

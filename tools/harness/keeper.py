"""A keeper's server with a lasting folder, and `keeper_load` as its calls' hosts."""

import json
import subprocess
import time
from collections.abc import Sequence
from typing import Any

from .call import Call
from .clock import wait_until
from .programs import BUILD, PROGRAM


class Server:
    def __init__(self, call: Call, name: str = "keeper") -> None:
        self.call = call
        self.folder = call.folder / name
        self.log = call.folder / f"{name}.log"
        self.machine = call.network.add_host()
        self.address = f"{self.machine.ip}:7100"
        self.options: list[object] = []
        self.program = PROGRAM

    def command(self, *options: object) -> list[str]:
        words = ["--json", "--listen", self.address, "--state-dir", self.folder, *self.options]
        return [str(word) for word in (self.program, "rendezvous", *words, *options)]

    def start(self, under: Sequence[str] = ()) -> None:
        with self.log.open("ab") as log:
            self.process = self.call.network.spawn(
                [*under, *self.command()], stdout=subprocess.PIPE, stderr=log)
        assert self.process.stdout and self.process.stdout.readline(), self.log.read_text()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def run(self, *options: object) -> tuple[int, str]:
        done = subprocess.run(self.command(*options), capture_output=True, text=True, timeout=60)
        return done.returncode, done.stdout + done.stderr

    def wait_until_it_says(self, words: str, times: int = 1) -> None:
        wait_until(lambda: self.log.read_text().count(words) >= times, words)


class Hosts:
    def __init__(self, call: Call, *servers: Server) -> None:
        command = [BUILD / "keeper_load", 10, 200, *(server.address for server in servers)]
        pipe = subprocess.PIPE
        self.process = call.network.spawn(command, stdin=pipe, stdout=pipe, stderr=pipe)

    def line(self) -> Any:
        assert self.process.stdout and self.process.stderr
        line = self.process.stdout.readline()
        assert line, self.process.stderr.read()
        return json.loads(line)

    def store_more(self) -> None:
        """Waits for entries that were written from now on."""
        began = time.clock_gettime(time.CLOCK_BOOTTIME)
        while self.line()["newest_s"] < began + 0.2:
            pass

    def lost(self) -> int:
        assert self.process.stdin
        self.process.stdin.close()
        while "lost" not in (line := self.line()):
            pass
        assert line["stored"] > 0
        return int(line["lost"])

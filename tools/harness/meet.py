"""A meeting of lanternhall-meet processes, each with a browser that has a fake camera."""

import json
import signal
import subprocess
import zlib
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .browser import Browser
from .call import Call
from .clock import wait_until
from .programs import BUILD
from .viewer import Viewer

PATIENCE_S = 90
# The program keeps only a page's latest WebSocket.
_BREAK_SOCKET = """import("./program/http.js").then(({ page }) => new Promise((resolve) => {
  const socket = new WebSocket(`media?page=${page}`);
  socket.onmessage = socket.onclose = () => resolve(socket.close());
}))"""


class Attendee(Viewer):
    """Needs a call on an ImpairedNetwork."""

    def __init__(self, call: Call, name: str, *browser_flags: str, joins: bool = True) -> None:
        self.name = name
        self.machine = call.network.add_host()
        verb = ["join", call.invite] if call.invite else [
            "start", "--rendezvous", call.rendezvous.address]
        self._call = call
        self._output = call.folder / f"{name}.out"
        self._command = [BUILD / "lanternhall-meet", *verb, "--json", "--name", name, "--state-dir",
                         call.folder / name, "--listen", f"{self.machine.ip}:7000"]
        self.launch()
        call.invite = call.invite or self.latest("ready", "invite")
        self.browser = Browser(call.network, call.folder / f"{name}.browser", *browser_flags)
        self.preview()
        if joins:
            self.join()

    def launch(self) -> None:
        """Runs the program, which gives its page a new address. The browser stays as it is."""
        log_path = self._call.folder / f"{self.name}.log"
        with self._output.open("wb") as out, log_path.open("ab") as log:
            self.process: subprocess.Popen[bytes] = self._call.network.spawn(
                self._command, stdout=out, stderr=log)
        self.url = wait_until(lambda: self.latest("ready", "url"), f"{self.name}'s page")

    def preview(self) -> None:
        self.browser.open(self.url)
        self.wait_for("[data-screen=preview] #join", "Join")

    def join(self) -> None:
        self.browser.press("#join")
        self.wait_for("#state", "Connected")

    def open(self) -> None:
        self.preview()
        self.join()

    def latest(self, event: str, field: str) -> str:
        events = map(json.loads, self._output.read_text().split("\n")[:-1])
        return str(["", *(each[field] for each in events if each["event"] == event)][-1])

    def wait_for(self, selector: str, text: str) -> None:
        wait_until(lambda: text in self.browser.texts(selector),
                   f"{text!r} in {selector} at {self.name}", PATIENCE_S)

    def signal(self, number: signal.Signals) -> None:
        self.process.send_signal(number)

    def evaluate(self, expression: str) -> Any:
        return self.browser.evaluate(expression)

    def break_socket(self) -> None:
        """Ends the connection that carries the page's sound and picture."""
        self.evaluate(_BREAK_SOCKET)


def wait_until_all_meet(attendees: Sequence[Viewer]) -> None:
    for viewer in attendees:
        for sender in attendees:
            if sender is not viewer:
                viewer.wait_to_get(sender.name)
                viewer.wait_to_get(sender.name, "audio")


def host_of(attendees: list[Attendee]) -> Attendee:
    """Waits until all agree that one of them is both the host and the root."""

    def agreed() -> Attendee | None:
        names = {each.latest(role, "name") for each in attendees for role in ("host", "root")}
        return next((each for each in attendees if names == {each.name}), None)

    found = wait_until(agreed, "one host", PATIENCE_S)
    assert found
    return found


def small_camera(folder: Path, picture: str = "testsrc2=640x360:30") -> str:
    """The flag for a moving 640x360 picture, which costs a quarter of the default's CPU."""
    path = folder / f"{zlib.crc32(picture.encode())}.y4m"
    if not path.exists():  # another browser may be reading it
        subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", picture, "-t", "2",
                        "-pix_fmt", "yuv420p", path], check=True)
    return f"use-file-for-fake-video-capture={path}"

"""Headless Firefox on an isolated test network, driven through Marionette."""

import itertools
import json
import socket
from pathlib import Path
from typing import Any

from .clock import wait_until
from .network import Network
from .sound_server import SoundServer

_START_WITHIN_S = 90
_ENTER = "\ue007"
_PREFERENCES = {
    "marionette.port": 0,
    "media.navigator.streams.fake": True,
    "media.navigator.permission.disabled": True,
}


class Firefox:
    """Has those of Browser's methods that need no DevTools."""

    def __init__(self, network: Network, folder: Path, *sound: str, **preferences: object) -> None:
        """`sound` is the environment of a SoundServer, or else it gets one of its own."""
        if not sound:  # with no sound card, no AudioContext runs
            self._sound_server = SoundServer(network)
            sound = tuple(self._sound_server.environment)
        assert network.isolated, "Firefox calls its makers' servers"
        folder.mkdir(exist_ok=True)
        (folder / "user.js").write_text("".join(
            f"user_pref({json.dumps(name)}, {json.dumps(value)});\n"
            for name, value in (_PREFERENCES | preferences).items()))
        note = folder / "MarionetteActivePort"
        note.unlink(missing_ok=True)
        self.process = network.spawn(["env", f"HOME={folder}", *sound, "firefox-esr", "--headless",
                                      "--marionette", "--no-remote", "--profile", folder])
        port = wait_until(lambda: note.exists() and note.read_text(), "Firefox", _START_WITHIN_S)
        connection = network.open_socket(socket.SOCK_STREAM)
        connection.connect(("127.0.0.1", int(port)))
        self._stream = connection.makefile("rwb")
        self._ids = itertools.count(1)
        self._read()  # its greeting
        self._command("NewSession")

    def open(self, url: str) -> None:
        self._command("Navigate", url=url)

    def resize(self, width: int, height: int) -> None:
        self._command("SetWindowRect", width=width, height=height)

    def evaluate(self, expression: str) -> Any:
        return self._command("ExecuteScript", script=f"return ({expression})")

    def texts(self, selector: str) -> list[str]:
        found = f"[...document.querySelectorAll({json.dumps(selector)})]"
        return list(self.evaluate(f"{found}.map((each) => each.textContent)"))

    def press(self, selector: str, typing: str = "") -> None:
        wait_until(lambda: self.texts(selector), selector)
        (element,) = self._command("FindElement", using="css selector", value=selector).values()
        self._command("ElementSendKeys", id=element, text=typing + _ENTER)

    def mouse(self, down: bool, x: float, y: float) -> None:
        steps = [{"type": "pointerMove", "x": round(x), "y": round(y)},
                 {"type": "pointerDown" if down else "pointerUp", "button": 0}]
        self._command("PerformActions", actions=[{"type": "pointer", "id": "m", "actions": steps}])
        if not down:
            self._command("ReleaseActions")  # or the next click would count as a double one

    def _command(self, name: str, **parameters: object) -> Any:
        body = json.dumps([0, next(self._ids), f"WebDriver:{name}", parameters]).encode()
        self._stream.write(b"%d:%s" % (len(body), body))
        self._stream.flush()
        _, _, error, result = self._read()
        assert not error, error
        return result.get("value")

    def _read(self) -> Any:
        length = b""
        while (byte := self._stream.read(1)) != b":":
            assert byte, "Firefox has ended"
            length += byte
        return json.loads(self._stream.read(int(length)))

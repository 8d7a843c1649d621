"""Headless Chromium on any test network, driven over its DevTools pipe."""

import base64
import itertools
import json
import os
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .clock import PATIENCE_S, wait_until
from .network import Network

_FLAGS = """headless disable-gpu disable-quic no-first-run disable-background-networking
    disable-component-update disable-sync disable-dev-shm-usage hide-scrollbars
    remote-debugging-pipe use-fake-device-for-media-stream""".split()
# With this flag it refuses the devices, and a share is of a real tab with that title.
SHARES_SLIDE = "auto-select-tab-capture-source-by-title=Slide"
SOFTWARE_GPU = """enable-gpu use-gl=angle use-angle=swiftshader ignore-gpu-blocklist
    enable-gpu-rasterization enable-unsafe-swiftshader""".split()


class Browser:
    def __init__(self, network: Network, folder: Path, *flags: str, permits: bool = True,
                 sound: Sequence[str] = ()) -> None:
        """One that `permits` pages its devices also shows them its addresses.

        `sound` is the environment of a SoundServer, whose devices it then uses.
        """
        # In a user namespace of its own the browser is root, and refuses its sandbox there.
        sandbox = ["no-sandbox"] * (network.isolated or os.geteuid() == 0)
        has_window = any(flag.startswith("display=") for flag in flags)
        shares = has_window or SHARES_SLIDE in flags
        usual = _FLAGS + ["use-fake-ui-for-media-stream"] * (permits and not shares)
        # A muted tab would be shared as silence.
        usual.append("disable-audio-output" if shares else "mute-audio")
        unwanted = ["mute-audio", "use-fake-device-for-media-stream"] * bool(sound)
        unwanted += ["disable-gpu"] * ("enable-gpu" in flags)
        unwanted += ["headless"] * has_window
        usual = [flag for flag in usual if flag not in unwanted]
        words = [f"--{flag}" for flag in (*usual, *sandbox, *flags, f"user-data-dir={folder}")]
        command = ["sh", "-c", 'exec "$@" 3<&0 4>&1 <&- >&2', "sh", "env", *sound,
                   shutil.which("chromium")]
        self.process = network.spawn([*command, *words], subprocess.PIPE, subprocess.PIPE)
        self.pid = self.process.pid
        self.questions: list[str] = []  # that the browser asked for a page. Each got an OK
        self._ids = itertools.count(1)
        self._unread = b""
        self._session: dict[str, str] = {}
        target = self.command("Target.createTarget", url="about:blank")
        self._session = self.command("Target.attachToTarget", flatten=True, **target)
        self.command("Page.enable")
        self.resize(1280, 760)

    def command(self, method: str, **parameters: object) -> Any:
        assert self.process.stdout
        number = self._send(method, **parameters)
        while True:
            while b"\0" not in self._unread:
                more = self.process.stdout.read(1 << 20)
                assert more, "the browser has ended"
                self._unread += more
            text, self._unread = self._unread.split(b"\0", 1)
            if (answer := json.loads(text)).get("id") == number:
                assert "error" not in answer, answer
                return answer["result"]
            if answer.get("method") == "Page.javascriptDialogOpening":
                self.questions.append(answer["params"]["message"])
                self._send("Page.handleJavaScriptDialog", accept=True)

    def _send(self, method: str, **parameters: object) -> int:
        assert self.process.stdin
        number = next(self._ids)
        request = {"id": number, "method": method, "params": parameters, **self._session}
        self.process.stdin.write(json.dumps(request).encode() + b"\0")
        return number

    def mouse(self, down: bool, x: float, y: float) -> None:
        """Presses or releases the button there."""
        self.command("Input.dispatchMouseEvent", type="mouseMoved", x=x, y=y,
                     button="none" if down else "left")
        self.command("Input.dispatchMouseEvent", type="mousePressed" if down else "mouseReleased",
                     x=x, y=y, button="left", clickCount=1)

    def press_key_in_popup(self) -> None:
        """A real key press in the window that the page has opened."""
        own, self._session = self._session, {}
        targets = self.command("Target.getTargets")["targetInfos"]
        popup = next(each["targetId"] for each in targets if "openerId" in each)
        self._session = self.command("Target.attachToTarget", flatten=True, targetId=popup)
        for kind in "keyDown", "keyUp":
            self.command("Input.dispatchKeyEvent", type=kind, key="a", text="a")
        self._session = own

    def open(self, url: str) -> None:
        self.command("Page.navigate", url=url)

    def resize(self, width: int, height: int) -> None:
        self.command("Emulation.setDeviceMetricsOverride", width=width, height=height,
                     deviceScaleFactor=1, mobile=False)

    def evaluate(self, expression: str) -> Any:
        answer = self.command("Runtime.evaluate", expression=expression, awaitPromise=True,
                              returnByValue=True, userGesture=True)
        assert "exceptionDetails" not in answer, answer
        return answer["result"].get("value")

    def texts(self, selector: str) -> list[str]:
        found = f"[...document.querySelectorAll({json.dumps(selector)})]"
        return list(self.evaluate(f"{found}.map((each) => each.textContent)"))

    def press(self, selector: str, typing: str = "") -> None:
        """By keyboard: focuses the element, types, and presses Enter."""
        wait_until(lambda: self.texts(selector), selector)
        self.evaluate(f"document.querySelector({json.dumps(selector)}).focus()")
        if typing:
            self.command("Input.insertText", text=typing)
        for kind in "keyDown", "keyUp":
            self.command("Input.dispatchKeyEvent", type=kind, key="Enter", text="\r",
                         windowsVirtualKeyCode=13)

    def photograph(self, path: Path) -> None:
        path.write_bytes(base64.b64decode(self.command("Page.captureScreenshot")["data"]))

    def close(self) -> None:
        self._session = {}
        self.command("Browser.close")
        self.process.wait(PATIENCE_S)

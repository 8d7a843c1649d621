"""A meeting of lanternhall-meet processes, each with a browser that has a fake camera."""

import json
import signal
import subprocess
from collections import Counter
from pathlib import Path

from .browser import Browser
from .call import Call
from .clock import wait_until
from .programs import BUILD

PATIENCE_S = 90
# Chromium opens no port for WebRTC on a machine that has only loopback. This leads nowhere.
# It also drops what it is loading when an interface changes, so this one is settled beforehand.
_PLUG_IN = """PATH=$PATH:/usr/sbin:/sbin
ip link add lan type veth peer name far
ip address add 192.0.2.1/24 dev lan
for end in far lan; do ip link set $end addrgenmode none; ip link set $end up; done
until ip link show lan | grep -q 'state UP'; do sleep 0.05; done"""
# Chromium's own statistics, each with the member that the page has in that place.
_STATISTICS = """(async () => {
  const { receiver, sender } = await import("./program/media.js");
  const { currentView } = await import("./page.js");
  if (!sender.connection) return [];
  const rows = [];
  for (const [bank, connection] of [sender.connection, ...receiver.connections].entries()) {
    for (const row of (await connection.getStats()).values()) {
      if (!/^(in|out)bound-rtp$/.test(row.type)) continue;
      const line = Number(row.mid);
      rows.push(bank === 0
        ? { ...row, track: ["audio", "small", "medium", "large", "screen"][line] }
        : { ...row, track: ["audio", "camera", "screen"][line % 3],
            name: currentView().places[(bank - 1) * 6 + Math.floor(line / 3)] });
    }
  }
  return rows;
})()"""

_BREAK_LINKS = """(async () => {
  const { sender, receiver } = await import("./program/media.js");
  const old = [sender.connection, ...receiver.connections];
  const sessions = old.map((each) => each.localDescription.sdp.split(" ")[1]);
  (await import("./program/link.js")).links.mend(sessions);
  await new Promise((resolve) => setTimeout(resolve));
  return old.every((each) => each.connectionState === "closed");
})()"""


class Attendee:
    """Needs a call on an ImpairedNetwork."""

    def __init__(self, call: Call, name: str, *browser_flags: str, joins: bool = True) -> None:
        if call.network.spawn(["grep", "-q", " lan:", "/proc/net/dev"]).wait() != 0:
            assert call.network.spawn(["sh", "-ec", _PLUG_IN]).wait() == 0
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

    def break_links(self) -> None:
        """Tells the page what the program's view would, if its pipelines had failed."""
        assert self.browser.evaluate(_BREAK_LINKS)

    def statistics(self, track: str, sender: str | None = None) -> Counter[str]:
        """The numbers of what it receives from that sender, or else of what it sends."""
        rows = self.browser.evaluate(_STATISTICS)
        return Counter({
            key: value for row in rows if (row["track"], row.get("name")) == (track, sender)
            for key, value in row.items() if isinstance(value, int | float)})

    def wait_to_get(self, sender: str, track: str = "camera", more: int = 15) -> None:
        """Waits for that many further frames to be decoded, or packets of audio to arrive."""
        key = "packetsReceived" if track == "audio" else "framesDecoded"
        enough = self.statistics(track, sender)[key] + more
        wait_until(lambda: self.statistics(track, sender)[key] >= enough,
                   f"{sender}'s {track} at {self.name}", PATIENCE_S)


def wait_until_all_meet(attendees: list[Attendee]) -> None:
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
    path = folder / f"{picture.partition('=')[0]}.y4m"
    subprocess.run(["ffmpeg", "-v", "error", "-y", "-f", "lavfi", "-i", picture, "-t", "2",
                    "-pix_fmt", "yuv420p", path], check=True)
    return f"use-file-for-fake-video-capture={path}"

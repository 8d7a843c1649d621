"""The commands in docs/real-media.md, with test sources and sinks in place of devices."""

import re
import shlex
import subprocess
from pathlib import Path

import pytest

from harness import PROGRAM, ROOT, Loopback, wait_until

PAGE = (ROOT / "docs" / "real-media.md").read_text()
FRAMES = 30
STAND_INS = {
    "lanternhall ": f"{PROGRAM} ",
    "-f v4l2 -i /dev/video0 -f pulse -i default": re.findall("inputs with `(.*?)`", PAGE)[0],
    "v4l2src": "videotestsrc is-live=true",
    "pulsesrc": "audiotestsrc is-live=true",
    "ffplay": "env SDL_VIDEODRIVER=dummy SDL_AUDIODRIVER=dummy ffplay -vf showinfo"
    " -localaddr 127.0.0.1",
    "autovideosink": "checksumsink hash=md5",
    "autoaudiosink": "fakesink async=false",
}
A_FRAME = r"plane_checksum| [0-9a-f]{32}\n"


@pytest.mark.parametrize("tool", ["ffmpeg", "gstreamer"])
def test_the_webcam_call(tool: str, tmp_path: Path) -> None:
    blocks = "".join(re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL))
    rendezvous, start, send, join, play, *gstreamer = blocks.replace("\\\n", "").splitlines()
    if tool == "gstreamer":
        send, play = gstreamer
        start += " " + re.findall("Add `(.*?)` to the peer", PAGE)[0]

    with Loopback() as loopback:
        ip = loopback.add_host().ip

        def run(name: str, command: str) -> Path:
            for documented, stand_in in ({"127.0.0.1": ip} | STAND_INS).items():
                command = command.replace(documented, stand_in)
            home = ["env", f"--chdir={tmp_path}", f"XDG_STATE_HOME={tmp_path}"]
            with (tmp_path / name).open("wb") as out:
                loopback.spawn(home + shlex.split(command), subprocess.PIPE, out, out)
            return tmp_path / name

        run("rendezvous", rendezvous)
        said = run("start", start)
        invites = wait_until(lambda: re.findall(r"invite: (\S+)\n", said.read_text()), "an invite")
        run("send", send)
        run("join", join.replace("INVITE", invites[0]))
        sdp = tmp_path / "speakers" / "ada.sdp"
        wait_until(lambda: sdp.exists() and "m=video" in sdp.read_text(), f"video in {sdp}")
        shown = run("play", play)
        wait_until(lambda: len(re.findall(A_FRAME, shown.read_text())) >= FRAMES, f"video: {shown}")

"""One member at the meeting's page, among plain peers."""

from .call import Call
from .clock import wait_until
from .meet import PATIENCE_S, Attendee, small_camera
from .peer import Peer
from .user import User

CAPTURING = """import("./media/media.js").then(({ media }) =>
  ["microphone", "camera", "screen"].filter((name) => media.sent(name)?.readyState === "live"))"""


def sit_down(call: Call) -> tuple[Attendee, User]:
    """Ada starts the call, and so moderates it."""
    ada = Attendee(call, "ada", small_camera(call.folder))
    wait_to_capture(ada, "microphone", "camera")
    return ada, User(ada.browser)


def guest(call: Call, name: str, **options: object) -> Peer:
    """It asks for no video, which spares the browser its encoders."""
    peer = call.add(name, True, **options)
    peer.wait_for("state", state="connected")
    peer.request("watch", tiles=0).acked()
    return peer


def wait_to_capture(attendee: Attendee, *devices: str) -> None:
    wait_until(lambda: tuple(attendee.browser.evaluate(CAPTURING)) == devices,
               f"only {devices} to be live", PATIENCE_S)


def entry(at: Peer, name: str) -> dict[str, object]:
    return next((dict(each) for each in at.stats()["members"] if each["name"] == name), {})


def wait_for_entry(at: Peer, name: str, **fields: object) -> None:
    wait_until(lambda: fields.items() <= entry(at, name).items(), f"{name} to be {fields}")


def send(call: Call, source: str, coding: str, port: int) -> None:
    call.network.spawn(["ffmpeg", "-nostdin", "-v", "error", "-re", "-f", "lavfi", "-i", source,
                        *coding.split(), "-f", "rtp", f"rtp://127.2.0.99:{port}"])


def send_picture(call: Call, port: int, size: str = "160x90") -> None:
    send(call, f"testsrc2={size}:10", "-c:v libvpx -deadline realtime -g 10 -b:v 100k", port)

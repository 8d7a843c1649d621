"""Real browsers with fake cameras in one call, judged by what their pages play."""

import select
import signal
import socket
import subprocess
from urllib.parse import urlsplit

import pytest

from harness import BUILD, Call, ImpairedNetwork, Kind, wait_until
from harness.firefox import Firefox
from harness.meet import PATIENCE_S, Attendee, host_of, small_camera, wait_until_all_meet

pytestmark = pytest.mark.usefixtures("network")
SAMPLES_A_SECOND = 48_000
RECOVERY_S = 6


def gather(call: Call, *names: str) -> list[Attendee]:
    camera = small_camera(call.folder)
    attendees = [Attendee(call, name, camera) for name in names]
    wait_until_all_meet(attendees)
    return attendees


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_the_others_go_on_seeing_and_hearing_when_the_host_goes(
    call: Call, fate: signal.Signals
) -> None:
    everyone = gather(call, "ada", "bo", "cy")
    host = host_of(everyone)
    viewer, sender = others = [each for each in everyone if each is not host]
    before = [viewer.statistics(track, sender.name) for track in ("camera", "audio")]
    assert "totalFreezesDuration" in before[0] and "concealedSamples" in before[1]

    host.signal(fate)
    host_of(others)
    wait_until_all_meet(others)

    frozen = (viewer.statistics("camera", sender.name) - before[0])["totalFreezesDuration"]
    assert frozen < RECOVERY_S
    concealed = (viewer.statistics("audio", sender.name) - before[1])["concealedSamples"]
    assert concealed < RECOVERY_S * SAMPLES_A_SECOND
    viewer.wait_to_see(sender.name)
    viewer.wait_to_hear(sender.name)
    sender.browser.press("#text", "still here")
    viewer.wait_for("#log .chat .text", "still here")


def test_a_moderator_runs_a_meeting_from_the_keyboard(call: Call) -> None:
    markup = "<img src=x onerror=document.title=1>"
    ada, guest = gather(call, "ada", "<b>bo")
    guest.browser.press("#text", markup)
    ada.wait_for("#log .chat .text", markup)
    assert ada.browser.texts("#log img, b") == []
    assert guest.browser.texts("#roster .kick:not([hidden])") == []

    guest.browser.press("#camera")
    ada.wait_for("#roster .note", "camera off")
    guest.browser.press("#camera")
    ada.wait_to_get(guest.name)
    guest.browser.press("#screen")
    ada.wait_to_get(guest.name, "screen", 3)
    ada.wait_for(".tile.large .note", "screen")
    guest.browser.press("#screen")
    wait_until(lambda: "screen" not in ada.browser.texts(".tile .note"), "the screen to go")

    ada.browser.press("[aria-label='More for <b>bo']")
    ada.browser.press("[aria-label='Mute <b>bo']")
    guest.wait_for("#roster .note", "you, muted, microphone off, camera off")
    ada.browser.press("[aria-label='Unmute <b>bo']")
    guest.wait_for("#microphone", "Mic off")
    guest.browser.press("#microphone")
    ada.wait_to_get(guest.name, "audio")
    ada.browser.press("[aria-label='Remove <b>bo']")
    guest.wait_for("#state", "A moderator removed you")
    assert [each.split("?")[0] for each in ada.browser.questions] == ["Remove <b>bo"]
    assert guest.process.wait(PATIENCE_S) == 1


def test_a_reload_stays_in_the_call_and_keeps_its_chat_and_switches(call: Call) -> None:
    ada, bo = everyone = gather(call, "ada", "bo")
    bo.browser.press("#text", "before")
    bo.wait_for("#log .chat .text", "before")
    bo.open()
    bo.wait_for("#log .chat .text", "before")
    wait_until_all_meet(everyone)

    bo.browser.press("#microphone")
    ada.wait_for("#roster .note", "microphone off")
    bo.open()
    ada.wait_to_get("bo")
    assert bo.browser.texts("#microphone[aria-pressed=false]")
    assert bo.statistics("audio")["packetsSent"] == 0
    assert ada.browser.texts("#log .leave") == []


def test_encoders_send_only_what_the_tiles_on_screen_want(call: Call) -> None:
    ada = Attendee(call, "ada", small_camera(call.folder))
    bo = Attendee(call, "bo", small_camera(call.folder, "testsrc2=1280x720:5"))
    wait_until_all_meet([ada, bo])

    def sizes_sent() -> set[str]:
        sizes = "small", "medium", "large"
        return {size for size in sizes if bo.statistics(size)["targetBitrate"]}

    ada.browser.resize(1600, 1000)
    ada.browser.press("#roster [aria-label='Pin bo']")
    wait_until(lambda: "large" in sizes_sent(), "the pinned camera at its best", PATIENCE_S)
    ada.browser.resize(360, 640)
    assert ada.browser.evaluate("document.documentElement.scrollWidth") <= 360
    wait_until(lambda: sizes_sent() == {"small"}, "the larger sizes to stop", PATIENCE_S)
    ada.browser.evaluate("""Object.defineProperty(document, "hidden", { value: true });
                            document.dispatchEvent(new Event("visibilitychange"))""")
    wait_until(lambda: not sizes_sent(), "an unwatched camera to stop", PATIENCE_S)


def test_a_member_that_sends_h264_from_ffmpeg_is_seen_and_heard(call: Call) -> None:
    ada = Attendee(call, "ada")
    peer = call.add("robot", audio_in="127.2.0.99:5002", video_in="127.2.0.99:5004")
    peer.wait_for("state", state="connected")
    call.network.spawn("""ffmpeg -nostdin -re -f lavfi -i testsrc2=320x180:15 -re -f lavfi -i sine
        -map 0 -c:v libx264 -pix_fmt yuv420p -tune zerolatency -g 15 -f rtp rtp://127.2.0.99:5004
        -map 1 -c:a libopus -f rtp rtp://127.2.0.99:5002""".split())
    ada.wait_to_get("robot")
    ada.wait_to_get("robot", "audio")
    ada.wait_to_see("robot")
    ada.wait_to_hear("robot")


def test_firefox_meets_chromium(call: Call) -> None:
    bo = Attendee(call, "bo", small_camera(call.folder, "testsrc2=160x90:15"))
    ada = Attendee(call, "ada", joins=False)
    ada.browser.close()
    firefox = Firefox(call.network, call.folder / "firefox")
    firefox.open(ada.url)
    firefox.press("[data-screen=preview] #join")
    bo.wait_to_get("ada")
    bo.wait_to_get("ada", "audio")
    width = "document.querySelector('.large canvas')?.width"
    wait_until(lambda: bool(firefox.evaluate(width) == 160), "bo in Firefox", PATIENCE_S)
    wait_until(lambda: firefox.texts("#state") == ["Connected"], "Firefox's socket", PATIENCE_S)


def test_only_the_page_itself_is_served(call: Call, network: ImpairedNetwork) -> None:
    url = urlsplit(Attendee(call, "ada").url)
    assert url.hostname == "127.0.0.1"

    def status(request: str, host: str = url.netloc, origin: str = "", more: str = "") -> int:
        with network.open_socket(socket.SOCK_STREAM) as connection:
            connection.connect((url.hostname, url.port))
            headers = f"Host: {host}\r\nContent-Length: 0\r\n"
            headers += origin and f"Origin: {origin}\r\n"
            connection.sendall(f"{request} HTTP/1.1\r\n{more}{headers}\r\n".encode())
            return int(connection.recv(100).split()[1])

    assert status(f"GET {url.path}") == 200
    other_applications = "; ".join(f"session{n}={'x' * 4000}" for n in range(40))
    assert status(f"GET {url.path}", more=f"Cookie: {other_applications}\r\n") == 200
    assert status("GET /") == status(f"GET /{'0' * 32}/") == 403
    assert status(f"GET {url.path}", host=f"rebound.test:{url.port}") == 403
    assert status(f"POST {url.path}open") == 403
    assert status(f"POST {url.path}open", origin="http://other.test") == 403
    assert status(f"POST {url.path}open", origin=f"http://{url.netloc}") == 200
    assert status(f"GET {url.path}view?page=1&version=0&line=0") == 409

    upgrade = ("Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
               f"Sec-WebSocket-Key: {'A' * 22}==\r\n")
    own, media = f"http://{url.netloc}", f"GET {url.path}media?page="
    assert status(f"{media}2", origin=own, more=upgrade) == 101
    assert status(f"{media}1", origin=own, more=upgrade) == 404
    assert status(f"{media}2", origin="http://other.test", more=upgrade) == 403
    assert status(f"{media}2", more=upgrade) == 403
    assert status("GET /media?page=2", origin=own, more=upgrade) == 403


def test_a_bad_invite_is_refused_by_name() -> None:
    ended = subprocess.run([BUILD / "lanternhall-meet", "join", "lh2-cut", "short"], text=True,
                           capture_output=True)
    assert (ended.returncode, ended.stdout) == (1, "")
    assert "the invite is damaged" in ended.stderr


def test_a_camera_on_its_side_is_shown_upright(call: Call) -> None:
    ada = Attendee(call, "ada")
    peer = call.add("robot", video_extmap="9=urn:3gpp:video-orientation")
    peer.wait_for("state", state="connected")
    camera = call.network.open_socket()
    camera.bind((peer.machine.local_ip, 5040))
    call.network.spawn(f"""ffmpeg -nostdin -re -f lavfi -i testsrc2=320x180:15 -c:v libvpx
        -deadline realtime -g 15 -f rtp rtp://{peer.machine.local_ip}:5040""".split())
    quarter_turn = bytes.fromhex("bede0001" "90010000")

    def upright() -> bool:
        while select.select([camera], [], [], 0)[0]:
            packet = camera.recv(1500)
            turned = b"\x90" + packet[1:12] + quarter_turn + packet[12:]
            camera.sendto(turned, peer.media_input(Kind.VIDEO))
        return bool(ada.browser.evaluate("""[...document.querySelectorAll("video")].some(
            (video) => video.videoWidth === 180 && video.videoHeight === 320)"""))

    wait_until(upright, "the picture to be turned", PATIENCE_S)

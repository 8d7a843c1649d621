"""A camera in several sizes reaches a player as one stream, judged by the frames it decodes."""

import time

import pytest

from harness import Call, ImpairedNetwork, Kind, wait_until
from tests.media.layered_camera import (
    LARGE, SCREEN_PORT, SMALL, LayeredCamera, Viewer, add_camera_member, assert_continuous,
    choose,
)
from tests.media.media_tools import FPS, add_member, ffmpeg, gather, run

# Players' ports are the same in every call, so each test needs a loopback of its own.
pytestmark = pytest.mark.usefixtures("network")

ENCODERS = [
    ("ffmpeg", "h264"), ("ffmpeg", "vp8"), ("gstreamer", "h264"), ("gstreamer", "vp8"),
    ("gstreamer", "vp8-labelled"),
]


@pytest.mark.parametrize("tool, codec", ENCODERS)
def test_both_players_follow_every_change_of_size(call: Call, tool: str, codec: str) -> None:
    peers = gather(call, 2)
    speaker = add_camera_member(call, "speaker")
    call.settle()
    camera = LayeredCamera(call, tool, codec)
    for peer in peers:
        choose(peer, speaker, SMALL)
    viewers = [Viewer(call, peers[0], speaker, "ffmpeg"), Viewer(call, peers[1], speaker, "gst")]
    for size in [SMALL, LARGE, SMALL, LARGE]:
        for peer in peers:
            choose(peer, speaker, size)
        for viewer in viewers:
            viewer.watch(FPS)
    for viewer in viewers:
        sizes = assert_continuous(camera.identify(viewer))
        assert [size for size in sizes if size in (SMALL, LARGE)] == [SMALL, LARGE, SMALL, LARGE]
        assert not viewer.complaints()


@pytest.mark.parametrize("codec", ["h264", "vp8-labelled"])
@pytest.mark.parametrize("player", ["ffmpeg", "gstreamer"])
def test_the_stream_runs_on_across_parents_and_roots(call: Call, codec: str, player: str) -> None:
    ada, bo, cy, di = gather(call, 4)
    peer = add_member(call, "viewer", max_children=0)
    speaker = add_camera_member(call, "speaker", max_children=0)
    call.settle()
    call.wait_for_council()
    camera = LayeredCamera(call, "gstreamer", codec)
    choose(peer, speaker, LARGE)
    viewer = Viewer(call, peer, speaker, player)
    viewer.watch(FPS)

    peer.request("move", to=cy.name).acked()
    viewer.watch(FPS)
    choose(peer, speaker, SMALL)
    ada.request("transfer_host", to=bo.name).acked()
    peer.wait_for("root", name=bo.name)
    viewer.watch(FPS)
    assert assert_continuous(camera.identify(viewer))[-1] == SMALL

    bo.kill()
    call.settle()
    choose(peer, speaker, LARGE)
    viewer.watch(2 * FPS)
    frames = camera.identify(viewer)
    assert all(frames), "a death may cost frames, but not damage one"
    assert assert_continuous(frames[-FPS:]) == [LARGE]


@pytest.mark.parametrize("codec", ["h264", "vp8-labelled"])
def test_loss_damages_no_frame(call: Call, network: ImpairedNetwork, codec: str) -> None:
    network.impair(loss=0.1, delay_ms=15)
    ada, peer = gather(call, 2)
    speaker = add_camera_member(call, "speaker")
    call.settle()
    camera = LayeredCamera(call, "gstreamer", codec)
    viewer = Viewer(call, peer, speaker, "ffmpeg")
    for size in [LARGE, SMALL, LARGE]:
        choose(peer, speaker, size)
        viewer.watch(FPS)
    assert all(camera.identify(viewer))
    assert not viewer.complaints()


@pytest.mark.parametrize("player", ["ffmpeg", "gstreamer"])
def test_a_cap_halves_the_frame_rate_of_a_labelled_stream(call: Call, player: str) -> None:
    (peer,) = gather(call, 1)
    speaker = add_camera_member(call, "speaker", sizes=1)
    call.settle()
    camera = LayeredCamera(call, "gstreamer", "vp8-labelled", sizes=1)
    viewer = Viewer(call, peer, speaker, player)
    viewer.watch(2 * FPS)
    peer.request("watch", max_kbps=90).acked()
    viewer.watch(3 * FPS)
    frames = camera.identify(viewer)
    assert_continuous(frames, longest_step=2)
    first, last = frames[-11], frames[-1]
    assert first and last and last.number - first.number == 20
    assert not viewer.complaints()


def test_the_encoder_is_told_which_sizes_are_wanted(call: Call) -> None:
    (peer,) = gather(call, 1)
    feedback = call.network.open_socket()
    feedback.bind((call.rendezvous.machine.local_ip, 5030))
    feedback.settimeout(10)
    speaker = add_camera_member(call, "speaker")
    call.settle()
    LayeredCamera(call, "ffmpeg", "vp8")

    def wanted() -> list[bool]:
        return [kbps > 0 for kbps in speaker.run.latest.get("send", {}).get("layers_kbps", [])]

    wait_until(lambda: wanted() == [True, False, False], "advice to send the smallest alone")
    choose(peer, speaker, LARGE)
    wait_until(lambda: wanted()[LARGE], "advice to send the largest")

    def remb_agrees() -> bool:
        _, remb, fields = feedback.recv(1500).partition(b"REMB")
        rate = int.from_bytes(fields[1:4])
        kbps = (rate % 2**18 << (rate >> 18)) / 1000
        return bool(remb) and round(kbps) == speaker.run.latest["send"]["layers_kbps"][LARGE]

    wait_until(remb_agrees, "the same as a REMB")


def test_a_screen_comes_beside_the_camera(call: Call) -> None:
    screen = call.network.open_socket()
    screen.bind((call.rendezvous.machine.local_ip, 6020))
    screen.settimeout(10)
    peer = call.add("ada", sdp_dir=call.folder / "sdp", screen_out="%s:%d" % screen.getsockname())
    speaker = add_camera_member(call, "speaker")
    call.settle()
    LayeredCamera(call, "ffmpeg", "vp8")
    ffmpeg(call, f"""-re -f lavfi -i testsrc=320x240:5 -pix_fmt yuv420p -tune zerolatency -g 5
        -c:v libx264 -ssrc 77 -f rtp rtp://{call.rendezvous.machine.local_ip}:{SCREEN_PORT}""")

    described = {event: peer.wait_for(event, name="speaker") for event in ("sdp", "screen_sdp")}
    assert "VP8" in open(described["sdp"]["path"]).read()
    assert "H264" in open(described["screen_sdp"]["path"]).read()
    assert {int.from_bytes(screen.recv(1500)[8:12]) for _ in range(10)} == {77}
    (camera_ssrc,) = {packet[8:12] for packet in peer.heard[Kind.VIDEO].unknown[:]}
    assert int.from_bytes(camera_ssrc) != 77
    tracks = [(one["name"], one["track"]) for one in peer.run.latest["showing"]["tracks"]]
    assert tracks == [(speaker.name, "camera"), (speaker.name, "screen")]


def test_a_player_that_opens_later_is_shown_a_still_screen(call: Call) -> None:
    (peer,) = gather(call, 1)
    speaker = add_camera_member(call, "speaker")
    call.settle()
    ffmpeg(call, f"""-f lavfi -i testsrc=320x240 -frames 1 -pix_fmt yuv420p -c:v libvpx
        -f rtp rtp://{call.rendezvous.machine.local_ip}:{SCREEN_PORT}""")
    sdp = peer.wait_for("screen_sdp", name=speaker.name)["path"]
    time.sleep(3)
    player = run(call, f"""gst-launch-1.0 -q filesrc location={sdp} ! sdpdemux latency=400
        ! decodebin ! checksumsink hash=md5 sync=false""")
    player.watch(1)

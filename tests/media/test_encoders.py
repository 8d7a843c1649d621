"""ffmpeg and GStreamer as the ends of a call, at their default packet sizes."""

import re
import struct
import time
from pathlib import Path

import pytest

from harness import Call, ImpairedNetwork, Kind, wait_until
from harness.clock import PATIENCE_S
from tests.media.media_tools import (
    FPS, NEVER, TONE_HZ, Encoder, Player, add_member, assert_unbroken, ffmpeg, gather, rtp_url,
    wait_for_sdp,
)

# Players' ports are the same in every call, so each test needs a loopback of its own.
pytestmark = pytest.mark.usefixtures("network")

LONGER_THAN_PLAYERS_WAIT_S = 35  # ffmpeg gives up after 10 s, and GStreamer after 25 to 30


def origin_of(sdp: Path) -> list[int]:
    return [int(field) for field in re.findall(r"o=- (\d+) (\d+)", sdp.read_text())[0]]


@pytest.mark.parametrize("codec", ["h264", "vp8"])
@pytest.mark.parametrize("tool", ["ffmpeg", "gstreamer"])
def test_both_players_decode_what_was_encoded(call: Call, tool: str, codec: str) -> None:
    ada, bo, cy = gather(call, 3)
    encoder = Encoder(call, bo, tool, codec)
    for player in [Player(call, ada, bo, "ffmpeg"), Player(call, cy, bo, "gstreamer")]:
        assert_unbroken(player.watch(2 * FPS), encoder)
        assert player.pitch_hz() == pytest.approx(TONE_HZ, abs=10)


def test_each_speaker_is_played_separately(call: Call) -> None:
    ada, bo, cy = gather(call, 3)
    encoders = {ada: Encoder(call, ada, "ffmpeg", "h264"), bo: Encoder(call, bo, "ffmpeg", "vp8")}
    players = {speaker: Player(call, cy, speaker, "ffmpeg") for speaker in encoders}
    for speaker, player in players.items():
        assert_unbroken(player.watch(FPS), encoders[speaker])


@pytest.mark.parametrize("codec", ["h264", "vp8"])
def test_a_burst_of_keyframe_requests_reaches_the_encoder_merged(call: Call, codec: str) -> None:
    ada, bo, cy = gather(call, 3)
    encoder = Encoder(call, bo, "gstreamer", codec, keyframe_every=NEVER)
    wait_for_sdp(cy, bo, "m=video")
    time.sleep(2)  # past any request that the start of the stream set off
    before = encoder.keyframes()
    for _ in range(10):
        for viewer in (ada, cy):
            viewer.request("keyframe", target=bo.name)
    wait_until(lambda: encoder.keyframes() > before, "a keyframe")
    time.sleep(2)
    assert encoder.keyframes() - before <= 2


def test_a_players_own_picture_loss_indication_reaches_the_encoder(call: Call) -> None:
    ada, bo = gather(call, 2)
    encoder = Encoder(call, bo, "gstreamer", "vp8", keyframe_every=NEVER)
    (port,) = re.findall(r"m=video (\d+)", wait_for_sdp(ada, bo, "m=video").read_text())
    player = call.network.open_socket()
    player.bind(("127.0.0.1", int(port)))
    player.settimeout(PATIENCE_S)
    packet, (ip, rtp_port) = player.recvfrom(2000)
    time.sleep(2)  # past the request that opening the port set off
    before = encoder.keyframes()
    player.sendto(struct.pack("!BBHI", 0x81, 206, 2, 1) + packet[8:12], (ip, rtp_port + 1))
    wait_until(lambda: encoder.keyframes() > before, "a keyframe")


def test_full_size_packets_cross_a_lossy_network(call: Call, network: ImpairedNetwork) -> None:
    network.impair(loss=0.05, delay_ms=10)
    ada, bo, cy = gather(call, 3)
    encoder = Encoder(call, bo, "ffmpeg", "h264")
    assert_unbroken(Player(call, cy, bo, "ffmpeg").watch(4 * FPS)[-2 * FPS:], encoder)


def test_a_newcomer_gets_a_picture_without_waiting_for_a_regular_keyframe(call: Call) -> None:
    ada, bo = gather(call, 2)
    encoder = Encoder(call, bo, "gstreamer", "h264", keyframe_every=NEVER)
    Player(call, ada, bo, "ffmpeg").watch(3 * FPS)
    newcomer = add_member(call, "cy")
    assert_unbroken(Player(call, newcomer, bo, "ffmpeg").watch(FPS), encoder)


@pytest.mark.parametrize("tool", ["ffmpeg", "gstreamer"])
def test_a_running_player_follows_a_restarted_encoder(call: Call, tool: str) -> None:
    ada, bo = gather(call, 2)
    first = Encoder(call, bo, "ffmpeg", "h264")
    player = Player(call, ada, bo, tool)
    player.watch(FPS)
    first.stop()
    second = Encoder(call, bo, "gstreamer", "h264")
    assert_unbroken(player.watch(3 * FPS)[-FPS:], second)


@pytest.mark.parametrize("tool", ["ffmpeg", "gstreamer"])
@pytest.mark.parametrize("sequence", [0, 1500])
def test_a_restart_may_keep_its_ssrc(call: Call, tool: str, sequence: int) -> None:
    ada, bo = gather(call, 2)
    first = Encoder(call, bo, "ffmpeg", "h264", ffmpeg_rtp=":ssrc=5:seq=0")
    player = Player(call, ada, bo, tool)
    player.watch(3 * FPS)
    first.stop_between_frames()
    second = Encoder(call, bo, "ffmpeg", "h264", NEVER, ffmpeg_rtp=f":ssrc=5:seq={sequence}")
    assert_unbroken(player.watch_after(first, 3 * FPS)[-FPS:], second)


def test_both_players_outlast_a_long_mute(call: Call) -> None:
    ada, bo, cy = gather(call, 3)
    encoder = Encoder(call, bo, "ffmpeg", "vp8")
    players = [Player(call, ada, bo, "ffmpeg"), Player(call, cy, bo, "gstreamer")]
    for player in players:
        player.watch(FPS)
    ada.request("mute", target=bo.name).acked()
    time.sleep(LONGER_THAN_PLAYERS_WAIT_S)
    heard = [player.seconds_of_sound() for player in players]
    ada.request("unmute", target=bo.name).acked()
    bo.switch_on()
    for player, before in zip(players, heard):
        assert_unbroken(player.watch(4 * FPS)[-FPS:], encoder)
        assert player.seconds_of_sound() > before + 2
        assert player.pitch_hz() == pytest.approx(TONE_HZ, abs=10)


def test_gstreamer_outlasts_a_mute_in_which_it_was_started(call: Call) -> None:
    ada, bo = gather(call, 2)
    Encoder(call, bo, "ffmpeg", "vp8")
    wait_for_sdp(ada, bo, "m=audio", "m=video")
    ada.request("mute", target=bo.name).acked()
    time.sleep(1)
    player = Player(call, ada, bo, "gstreamer")
    time.sleep(LONGER_THAN_PLAYERS_WAIT_S)
    ada.request("unmute", target=bo.name).acked()
    bo.switch_on()
    player.watch(FPS)
    assert player.pitch_hz() == pytest.approx(TONE_HZ, abs=10)


def test_a_second_encoder_on_the_port_leaves_the_first_ones_picture_whole(call: Call) -> None:
    ada, bo = gather(call, 2)
    encoder = Encoder(call, bo, "ffmpeg", "h264")
    player = Player(call, ada, bo, "ffmpeg")
    player.watch(FPS)
    ffmpeg(call, f"""-re -f lavfi -i testsrc=160x90:{FPS} -pix_fmt yuv420p -c:v libvpx
        -deadline realtime -g 10 -f rtp {rtp_url(bo, Kind.VIDEO)}""")
    assert_unbroken(player.watch(4 * FPS), encoder)


@pytest.mark.parametrize("kind, encoder", [
    (Kind.VIDEO, "mpeg4 -b:v 900k"),
    (Kind.VIDEO, "libx265 -preset ultrafast -tune zerolatency -g 10"),
    (Kind.VIDEO, "libvpx-vp9 -deadline realtime -cpu-used 8 -g 10 -strict experimental"),
    (Kind.VIDEO, "mjpeg -pix_fmt yuvj420p -huffman default -force_duplicated_matrix 1"),
    (Kind.AUDIO, "aac -muxdelay 0"),
    (Kind.AUDIO, "pcm_s16be -ar 16000"),
    (Kind.AUDIO, "libspeex -ar 16000"),
])
def test_another_codec_is_carried_and_not_described(call: Call, kind: Kind, encoder: str) -> None:
    ada = call.add("ada", sdp_dir=call.folder / "sdp")
    bo = add_member(call, "bo")
    call.settle()
    source = "sine" if kind is Kind.AUDIO else "testsrc2=320x180:30"
    ffmpeg(call, f"-re -f lavfi -i {source} -c {encoder} -f rtp {rtp_url(bo, kind)}")
    arrived = ada.heard[kind].unknown
    wait_until(lambda: len(arrived) > 150, "packets")
    numbers = sorted((int.from_bytes(p[2:4]) - int.from_bytes(arrived[0][2:4])) % 2**16
                     for p in arrived[:])
    assert numbers == list(range(len(numbers)))
    assert "sdp" not in ada.run.latest


def test_the_sdp_follows_an_encoder_that_comes_back_with_another_codec(call: Call) -> None:
    ada, bo = gather(call, 2)
    first = Encoder(call, bo, "ffmpeg", "h264")
    session, version = origin_of(wait_for_sdp(ada, bo, "H264"))
    first.stop()
    second = Encoder(call, bo, "ffmpeg", "vp8")
    same_session, later_version = origin_of(wait_for_sdp(ada, bo, "VP8"))
    assert same_session == session and later_version > version
    assert_unbroken(Player(call, ada, bo, "ffmpeg").watch(FPS), second)


def test_an_sdp_file_goes_with_its_speaker_or_with_the_peer_that_wrote_it(call: Call) -> None:
    ada, bo, cy = gather(call, 3)
    Encoder(call, ada, "gstreamer", None)
    at_bo, at_cy = (wait_for_sdp(peer, ada, "m=audio") for peer in (bo, cy))
    cy.stop()
    cy.run.process.wait()
    assert not at_cy.exists()

    di = call.add("di", sdp_dir=at_bo.parent)
    wait_for_sdp(di, ada, "m=audio")
    bo.stop()
    bo.run.process.wait()
    assert at_bo.exists(), "the file is now di's"

    ada.stop()
    wait_until(lambda: not at_bo.exists(), "the file to go")

"""A flash and a beep that are captured together are played together."""

import re
import shlex
import subprocess
import time

import pytest

from harness import Call, Kind, wait_until
from tests.media.media_tools import add_member, ffmpeg, gather, rtp_url, run, wait_for_sdp

# Players' ports are the same in every call, so each test needs a loopback of its own.
pytestmark = pytest.mark.usefixtures("network")

DELAY_PORT = 5100
PERIOD_S = 6
SOUND_EARLY_S, SOUND_LATE_S = 0.09, 0.185  # what viewers accept, by ITU-R BT.1359
# The grain gives it a camera's bitrate: ffmpeg spaces its reports by the bytes that it has sent.
FLASH = f"color=s=160x90,geq=lum='16+8*random(0)+200*lt(mod(T,{PERIOD_S}),0.3)':cb=128:cr=128"
BEEP = f"aevalsrc='sin(4000*t)/2*lt(mod(t,{PERIOD_S}),0.3)':s=48000"
PLAYERS = {
    "ffmpeg": """ffmpeg -nostdin -protocol_whitelist file,udp,rtp -max_delay 400000
        -localaddr 127.0.0.1 -i {sdp} -c:v rawvideo -fps_mode passthrough -c:a pcm_s16le
        -flush_packets 1 -f nut {played}""",
    "gstreamer": """gst-launch-1.0 -q filesrc location={sdp} ! sdpdemux latency=400 name=call
        matroskamux name=mux streamable=true ! filesink location={played} buffer-mode=unbuffered
        call. ! application/x-rtp,media=video ! decodebin ! queue max-size-time=0
        max-size-buffers=0 ! mux.
        call. ! application/x-rtp,media=audio ! decodebin ! audioconvert ! queue max-size-time=0
        max-size-buffers=0 ! mux.""",
}


@pytest.mark.parametrize("tool", PLAYERS)
@pytest.mark.parametrize("video_delay_ms", [0, 800])
def test_a_late_joiner_sees_and_hears_in_step(call: Call, tool: str, video_delay_ms: int) -> None:
    """The newcomer's picture starts from an old keyframe. A slow encoder also sends it well after
    the sound, which only its sender reports reveal."""
    ada, bo = gather(call, 2)
    ip, port = bo.media_input(Kind.VIDEO)
    run(call, f"""gst-launch-1.0 udpsrc address={ip} port={DELAY_PORT} ! queue max-size-time=0
        max-size-buffers=0 ! udpsink host={ip} port={port} ts-offset={video_delay_ms * 10**6}""")
    # Without one start for both, ffmpeg's reports date each stream from when its encoder was ready.
    rtp = f"-start_time_realtime {time.time_ns() // 1000} -f rtp"
    ffmpeg(call, f"""-re -f lavfi -i "{FLASH}" -re -f lavfi -i "{BEEP}"
        -map 0 -c:v libx264 -pix_fmt yuv420p -tune zerolatency -threads 1 -sc_threshold 0 -g 100
        -crf 10 {rtp} rtp://{ip}:{DELAY_PORT}?rtcpport={port + 1}
        -map 1 -c:a libopus {rtp} {rtp_url(bo, Kind.AUDIO)}""")
    wait_for_sdp(ada, bo, "m=video")
    time.sleep(2.5)
    sdp = wait_for_sdp(add_member(call, "cy"), bo, "m=audio", "m=video")
    played = call.folder / "played"
    run(call, PLAYERS[tool].format(sdp=sdp, played=played))

    def second_flash_and_beeps() -> tuple[float, list[float]] | None:
        time.sleep(1)
        detect = shlex.split(f"""ffmpeg -nostdin -copyts -i {played} -vf blackdetect=d=1
            -af silencedetect=n=-30dB:d=1 -f null -""")
        log = subprocess.run(detect, capture_output=True, text=True, check=False).stderr
        # The file's end counts as the end of a dark spell too.
        flashes = [float(at) for at in re.findall(r"black_end:([\d.]+)", log)]
        beeps = [float(at) for at in re.findall(r"silence_end: ([\d.]+)", log)]
        return (flashes[1], beeps) if min(len(flashes), len(beeps)) > 2 else None

    found = wait_until(second_flash_and_beeps, f"flashes and beeps in {played}")
    assert found
    flash, beeps = found
    assert any(-SOUND_EARLY_S < beep - flash < SOUND_LATE_S for beep in beeps), found

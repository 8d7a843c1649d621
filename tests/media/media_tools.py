"""Real encoders and players, run with the settings that docs/real-media.md shows."""

import array
import re
import shlex
import subprocess
import tempfile
from pathlib import Path

from harness import Call, Kind, Peer, wait_until

FPS = 30
TONE_HZ = 440
NEVER = 100_000  # a keyframe interval, in frames, that no test reaches

_FIRST_RTCP_PORT = 5005
_SAMPLE_RATE = 8000
FFMPEG = "ffmpeg -nostdin -loglevel warning"
FFMPEG_CODECS = {
    "h264": "libx264 -preset ultrafast -tune zerolatency",
    "vp8": "libvpx -deadline realtime -cpu-used 8",
}
GSTREAMER_CODECS = {
    "h264": (
        "x264enc speed-preset=ultrafast tune=zerolatency bitrate=900 key-int-max={}",
        "rtph264pay config-interval=-1",
    ),
    "vp8": ("vp8enc deadline=1 cpu-used=8 target-bitrate=900000 keyframe-max-dist={}", "rtpvp8pay"),
}
_AUDIO_LEVEL = '''
    'application/x-rtp,extmap-1=(string)<"",urn:ietf:params:rtp-hdrext:ssrc-audio-level,"vad=on">'
'''


def add_member(call: Call, name: str, **options: object) -> Peer:
    """A peer whose media goes to players, and whose keyframe requests go to its encoder."""
    ports = {"audio_out": None, "video_out": None, "rtcp_out": "%s:%d" % _rtcp_port(call, name)}
    return call.add(name, True, sdp_dir=call.folder / f"{name}-sdp", **ports, **options)


def gather(call: Call, count: int, **options: object) -> list[Peer]:
    peers = [add_member(call, f"peer{len(call.peers)}", **options) for _ in range(count)]
    call.settle()
    return peers


def _rtcp_port(call: Call, name: str) -> tuple[str, int]:
    return call.rendezvous.machine.local_ip, _FIRST_RTCP_PORT + [*call.peers, name].index(name)


def checksums(report: str) -> list[str]:
    return re.findall(r" ([0-9a-f]{32})\n", report)


class Tool:
    def __init__(self, call: Call, name: str) -> None:
        self._call = call
        self.folder = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=call.folder))

    def launch(self, command: str) -> None:
        with (self.folder / "out").open("wb") as out, (self.folder / "log").open("wb") as log:
            self._process = self._call.network.spawn(shlex.split(command), stdout=out, stderr=log)

    def frames(self) -> list[str]:
        """The checksum of each frame decoded so far."""
        return checksums((self.folder / "out").read_text())

    def watch(self, count: int) -> list[str]:
        """Waits for that many more frames, and returns all so far."""
        goal = len(self.frames()) + count
        wait_until(lambda: len(self.frames()) >= goal, f"{count} frames in {self.folder}")
        return self.frames()

    def stop(self) -> None:
        self._process.kill()
        self._process.wait()


def run(call: Call, command: str) -> Tool:
    tool = Tool(call, "tool")
    tool.launch(command)
    return tool


def ffmpeg(call: Call, arguments: str) -> Tool:
    return run(call, f"{FFMPEG} {arguments}")


def rtp_url(peer: Peer, kind: Kind) -> str:
    return "rtp://%s:%d" % peer.media_input(kind)


class Encoder(Tool):
    """Sends a moving picture and a tone into a peer, and records the video that it sent."""

    def __init__(
        self,
        call: Call,
        peer: Peer,
        tool: str,
        codec: str | None,
        keyframe_every: int = FPS,
        volume: float = 0.5,
        ffmpeg_rtp: str = "",
    ) -> None:
        super().__init__(call, f"{peer}-encoder")
        self._peer = peer
        self._recording = self.folder / "sent"
        if tool == "ffmpeg":
            self.launch(self._ffmpeg(codec or "", keyframe_every, ffmpeg_rtp))
        else:
            video = self._gstreamer_video(codec, keyframe_every) if codec else ""
            self.launch(f"gst-launch-1.0 -q {self._gstreamer_audio(volume)} {video}")

    def frames(self) -> list[str]:
        """The checksum of each frame sent so far, as a decoder that missed nothing shows it."""
        decode = f"{FFMPEG} -i {self._recording} -fps_mode passthrough -f framemd5 -"
        return checksums(output_of(decode))

    def stop_between_frames(self) -> None:
        """For ffmpeg, which sends no goodbye. A kill may tear a frame, and decoding that spoils the
        next keyframe in both players, even with no call between them and the encoder."""
        self._process.terminate()
        wait_until(lambda: self._process.poll() is not None, f"the end of {self.folder}")

    def keyframes(self) -> int:
        probe = f"ffprobe -show_entries packet=flags -of csv=p=0 {self._recording}"
        return output_of(probe).count("K")

    def _ffmpeg(self, codec: str, keyframe_every: int, rtp_options: str) -> str:
        audio, video = (rtp_url(self._peer, kind) for kind in Kind)
        return f"""{FFMPEG} -re -f lavfi -i testsrc2=640x360:{FPS} -re -f lavfi -i sine={TONE_HZ}
            -map 0 -c:v {FFMPEG_CODECS[codec]} -threads 1 -b:v 900k -g {keyframe_every}
            -f tee [f=rtp{rtp_options}]{video}|[f=nut:flush_packets=1]{self._recording}
            -map 1 -c:a libopus -b:a 32k -f rtp {audio}"""

    def _udpsink(self, kind: Kind) -> str:
        return "udpsink host=%s port=%d" % self._peer.media_input(kind)

    def _gstreamer_audio(self, volume: float) -> str:
        return f"""audiotestsrc is-live=true freq={TONE_HZ} volume={volume}
            ! level audio-level-meta=true ! opusenc bitrate=32000 ! rtpopuspay pt=111
            ! {_AUDIO_LEVEL} ! {self._udpsink(Kind.AUDIO)}"""

    def _gstreamer_video(self, codec: str, keyframe_every: int) -> str:
        encoder, packetiser = GSTREAMER_CODECS[codec]
        rtcp_ip, rtcp_port = _rtcp_port(self._call, self._peer.name)
        return f"""videotestsrc is-live=true horizontal-speed=3
            ! video/x-raw,format=I420,width=640,height=360,framerate={FPS}/1
            ! {encoder.format(keyframe_every)} threads=1 ! tee name=sent
            ! queue ! {packetiser} ! session.send_rtp_sink
            rtpsession name=session session.send_rtp_src ! {self._udpsink(Kind.VIDEO)}
            udpsrc address={rtcp_ip} port={rtcp_port} ! session.recv_rtcp_sink
            sent. ! queue ! matroskamux streamable=true
            ! filesink location={self._recording} buffer-mode=unbuffered"""


class Player(Tool):
    """Plays one speaker from the SDP file that a peer wrote, into files."""

    def __init__(self, call: Call, peer: Peer, speaker: Peer, tool: str) -> None:
        super().__init__(call, f"{peer}-player")
        sdp = wait_for_sdp(peer, speaker, "m=audio", "m=video")
        self._sound = self.folder / "sound"
        if tool == "ffmpeg":
            self.launch(f"""{FFMPEG} -protocol_whitelist file,udp,rtp -max_delay 400000
                -analyzeduration 100000 -localaddr 127.0.0.1 -threads 1 -i {sdp}
                -map 0:v -fps_mode passthrough -flush_packets 1 -f framemd5 -
                -map 0:a -ac 1 -ar {_SAMPLE_RATE} -flush_packets 1 -f s16le {self._sound}""")
        else:
            self.launch(f"""gst-launch-1.0 -q filesrc location={sdp} ! sdpdemux latency=400
                name=call
                call. ! application/x-rtp,media=video ! decodebin ! checksumsink hash=md5
                call. ! application/x-rtp,media=audio ! decodebin ! audioconvert ! audioresample
                ! audio/x-raw,format=S16LE,channels=1,rate={_SAMPLE_RATE}
                ! filesink location={self._sound} buffer-mode=unbuffered async=false""")

    def watch_after(self, stopped: Encoder, count: int) -> list[str]:
        """Like `watch`, but that encoder's frames do not count: a slow player still holds some."""
        old = {*self.frames(), *stopped.frames()}
        wait_until(lambda: sum(frame not in old for frame in self.frames()) >= count,
                   f"{count} new frames in {self.folder}")
        return self.frames()

    def seconds_of_sound(self) -> float:
        return self._sound.stat().st_size / 2 / _SAMPLE_RATE

    def pitch_hz(self) -> int:
        """Of the last second of sound, by counting the times that the wave rises through zero."""
        second = 2 * _SAMPLE_RATE
        wait_until(lambda: self._sound.stat().st_size >= 2 * second, f"sound in {self.folder}")
        wave = array.array("h", self._sound.read_bytes()[-second:])
        return sum(before < 0 <= after for before, after in zip(wave, wave[1:]))


def wait_for_sdp(peer: Peer, speaker: Peer, *needed: str) -> Path:
    path = Path(peer.wait_for("sdp", name=speaker.name)["path"])
    wait_until(lambda: all(text in path.read_text() for text in needed), f"{needed} in {path}")
    return path


def assert_unbroken(shown: list[str], encoder: Encoder) -> None:
    """The frames are a run of the encoder's own, with none missing, damaged or repeated."""
    sent = wait_until(
        lambda: frames if shown[-1] in (frames := encoder.frames()) else [],
        "the last frame shown to be among those sent",
    )
    assert " ".join(shown) in " ".join(sent), [
        sent.index(frame) if frame in sent else "damaged" for frame in shown
    ]


def output_of(command: str) -> str:
    """A recording that is still being written ends in mid-frame, so a complaint is expected."""
    return subprocess.run(shlex.split(command), capture_output=True, text=True, check=False).stdout

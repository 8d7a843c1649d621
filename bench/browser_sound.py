"""Mouth to ear through one forwarder, from sound card to sound card."""

import argparse
import array
import statistics
import subprocess
import time

from harness.sound_server import SoundServer
from harness.tabs import Tab, TabCall

from .browser_rig import (SETTLE_S, WINDOW_S, Results, janus, meeting, speech,
                          start_with_a_program, switch_off)

# One sink has the talker's voice on its left and the listener's loudspeaker on its right, so one
# recording has both on one clock.
_SIDE = "channels=1 channel_map=mono remix=no master_channel_map=front"
_STUDIO = ("module-null-sink sink_name=both rate=48000 channels=2",
           f"module-remap-sink sink_name=mouth master=both {_SIDE}-left",
           f"module-remap-sink sink_name=loudspeaker master=both {_SIDE}-right",
           f"module-remap-source source_name=microphone master=both.monitor {_SIDE}-left")
_SAMPLES_IN_MS = 8
_PIECE_MS, _LONGEST_MS = 2000, 600
_LEAST_LIKENESS = 0.6
_JANUS_SAMPLES = """receiving.getStats().then((rows) =>
  [...rows.values()].find(({ type }) => type === "inbound-rtp"))"""


def loudness(samples: "array.array[float]") -> list[float]:
    """For each millisecond, and smoothed, since a codec keeps no waveform."""
    each = [sum(abs(sample) for sample in samples[at:at + _SAMPLES_IN_MS]) ** 0.5
            for at in range(0, len(samples), _SAMPLES_IN_MS)]
    return [sum(each[at:at + 10]) for at in range(len(each) - 10)]


def delays_ms(recording: bytes) -> list[float]:
    """Of each piece of the left channel that can be found in the right."""
    samples = array.array("f", recording[:len(recording) // 8 * 8])
    said, heard = loudness(samples[0::2]), loudness(samples[1::2])
    found: list[float] = []
    for start in range(0, len(heard) - _PIECE_MS - _LONGEST_MS, _PIECE_MS // 2):
        def likeness(delay: int, at: int = start) -> float:
            try:
                return statistics.correlation(said[at:at + _PIECE_MS:2],
                                              heard[at + delay:at + delay + _PIECE_MS:2])
            except statistics.StatisticsError:  # silence
                return 0

        near = max(range(5, _LONGEST_MS - 5, 5), key=likeness)
        best = max(range(near - 4, near + 5), key=likeness)
        found += [best] * (likeness(best) > _LEAST_LIKENESS)
    return found


def listen(call: TabCall, sound: SoundServer, ear: Tab,
           by_janus: bool) -> tuple[list[float], float]:
    """The delays, and the percentage of the sound that was concealed."""
    def counts() -> tuple[int, int]:
        row = ear.evaluate(_JANUS_SAMPLES) if by_janus else ear.statistics("audio", "talker")
        return row["concealedSamples"], row["totalSamplesReceived"]

    time.sleep(SETTLE_S + 5)
    before = counts()
    record = f"""timeout {2 * WINDOW_S} parec --device both.monitor --format float32le --channels 2
        --rate {1000 * _SAMPLES_IN_MS} --latency-msec 50""".split()
    recording = call.network.spawn(["env", *sound.environment, *record],
                                   stdout=subprocess.PIPE).communicate()[0]
    concealed, total = (late - early for late, early in zip(counts(), before))
    return delays_ms(recording), 100 * concealed / total


def trial(kind: str, system: str, loss: float) -> tuple[list[float], float]:
    with meeting(loss) as call:
        call.sound = sound = SoundServer(call.network, _STUDIO)
        call.firefox_preferences = {"media.navigator.streams.fake": False,
                                    "media.autoplay.default": 0}
        call.network.spawn(["env", *sound.environment, "ffmpeg", "-nostdin", "-stream_loop", "-1",
                            "-i", speech(call.folder / "speech.wav"),
                            *"-f pulse -device mouth -buffer_duration 100 speech".split()])
        talker, ear = (call.open_browser(kind, name=name) for name in ("talker", "ear"))
        if system == "Janus":
            room = janus(call, "janus", talker, ear)
            ear.evaluate("kept.then((stream) => stream.getTracks()[0].stop())")
            room.connect(talker, ear, audio=True)
        else:
            forwarder = start_with_a_program(call, uplink_kbps=200_000)
            talker.in_preview = switch_off("camera")
            ear.in_preview = switch_off("camera", "microphone")
            for tab in talker, ear:
                call.enter(tab)
        result = listen(call, sound, ear, system == "Janus")
        assert system == "Janus" or {talker.parent_name, ear.parent_name} == {forwarder.name}
        return result


def mouth_to_ear(options: argparse.Namespace) -> Results:
    results: Results = {}
    for _ in range(options.trials):
        for kind in options.browsers:
            for loss in options.loss:
                for system in options.systems:
                    delays, concealed = trial(kind, system, loss)
                    case = f"in {kind} at {loss:.0%} loss, {system}"
                    results.setdefault(f"Mouth to ear {case}, ms", []).extend(delays)
                    results.setdefault(f"Sound concealed {case}, %", []).append(concealed)
    return results

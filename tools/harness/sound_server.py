"""A private PulseAudio with one loudspeaker, which a test can stall or take away."""

import array
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

from .clock import wait_until
from .network import Network

_ROOM = ("module-null-sink sink_name=loudspeaker rate=48000 norewinds=1",
         "module-remap-source master=loudspeaker.monitor source_name=microphone")


class SoundServer:
    """Its microphone hears only its loudspeaker, as that of a laptop in a quiet room does."""

    def __init__(self, network: Network, modules: Sequence[str] = _ROOM) -> None:
        """The `modules` make a sink called loudspeaker and a source called microphone."""
        self._network = network
        self._folder = tempfile.TemporaryDirectory()  # the path of a socket must be short
        socket = Path(self._folder.name, "socket")
        self.environment = [f"PULSE_SERVER=unix:{socket}"]
        self._process = network.spawn([
            "env", f"HOME={self._folder.name}", f"XDG_RUNTIME_DIR={self._folder.name}",
            *"""pulseaudio -n --daemonize=no --exit-idle-time=-1 --use-pid-file=no
                --disable-shm=yes --realtime=no""".split(),
            "-L", f"module-native-protocol-unix auth-anonymous=1 socket={socket}",
            *(word for module in modules for word in ("-L", module))])
        wait_until(lambda: self._ask("set-default-source", "microphone"), "the sound server")
        assert self._ask("set-default-sink", "loudspeaker")

    def stall(self) -> None:
        """The loudspeaker takes no more sound, and reports no error."""
        assert self._ask("suspend-sink", "loudspeaker", "1")

    def is_playing(self) -> bool:
        """Whether the loudspeaker gives more than silence within the next seconds."""
        command = "parec --device loudspeaker.monitor --channels 1 --latency-msec 50".split()
        heard = self._network.spawn(["env", *self.environment, "timeout", "3", *command],
                                    stdout=subprocess.PIPE).communicate()[0]
        return max(array.array("h", heard[:len(heard) // 2 * 2]), default=0) > 300

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def _ask(self, *words: str) -> bool:
        command = ["env", *self.environment, "pactl", *words]
        return self._network.spawn(command, stderr=subprocess.DEVNULL).wait() == 0

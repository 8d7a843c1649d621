"""A virtual screen with a keyboard, for the dialogs that a headless browser does not show."""

import subprocess

from .network import Network


class Desktop:
    def __init__(self, network: Network) -> None:
        self._network = network
        command = "Xvfb -displayfd 1 -screen 0 1280x900x24 -nolisten tcp -noreset".split()
        server = network.spawn(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        assert server.stdout
        self.display = f":{int(server.stdout.readline())}"

    def do(self, *words: object) -> str:
        """One of xdotool's commands, and what it prints."""
        tool = self._network.spawn(["env", f"DISPLAY={self.display}", "xdotool", *map(str, words)],
                                   stdout=subprocess.PIPE)
        return str(tool.communicate()[0].decode())

"""Janus as a forwarder: VideoRoom remote publishers, and an SRTP key for each child."""

import base64
import json
import os
import socket
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness import ROOT, Network, wait_until
from harness.media import Address

UNPACKED = ROOT / "build/rivals/usr"
_ROOM = 1
_IP = "127.0.0.1"


class JanusRoom:
    def __init__(
        self, folder: Path, network: Network, children: Sequence[Address], publishers: int = 1
    ) -> None:
        control = configure(folder)
        with (folder / "janus.log").open("wb") as log:
            command = [UNPACKED / "bin/janus", "--configs-folder", folder]
            self.process = network.spawn(command, stdout=log, stderr=log)
        self._control = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with self._control:
            wait_until(lambda: self._control.connect_ex(str(control)) == 0, "Janus to start")
            self._handle = {"session_id": self._ask(janus="create")["data"]["id"]}
            attached = self._ask(janus="attach", plugin="janus.plugin.videoroom", **self._handle)
            self._handle["handle_id"] = attached["data"]["id"]
            self._tell_room("create", videocodec="vp8", publishers=publishers)
            self.inputs = [self._add_publisher(1 + one, children) for one in range(publishers)]

    def _add_publisher(self, number: int, children: Sequence[Address]) -> Address:
        stream = {"type": "video", "mindex": 0, "mid": "0", "codec": "vp8"}
        added = self._tell_room("add_remote_publisher", id=number, iface=_IP, streams=[stream])
        wait_until(
            lambda: len(self._tell_room("listparticipants")["participants"]) == number,
            "the publisher",
        )
        for child_ip, port in children:
            self._tell_room(
                "rtp_forward",
                publisher_id=number,
                host=child_ip,
                streams=[{"mid": "0", "port": port}],
                srtp_suite=80,
                srtp_crypto=base64.b64encode(os.urandom(30)).decode(),
            )
        return _IP, added["port"]

    def _ask(self, **request: object) -> Any:
        self._control.send(json.dumps({"transaction": "t", **request}).encode())
        return json.loads(self._control.recv(1 << 16))

    def _tell_room(self, request: str, **fields: object) -> Any:
        body = {"request": request, "room": _ROOM, **fields}
        answer = self._ask(janus="message", body=body, **self._handle)["plugindata"]["data"]
        assert "error" not in answer, answer
        return answer


def configure(folder: Path) -> Path:
    """Loads the one plugin and a Unix socket to steer it, and returns that socket's path."""
    control = folder / "janus.sock"
    plugins, transports, loggers = (folder / kind for kind in ("plugins", "transports", "loggers"))
    for place in (plugins, transports, loggers):
        place.mkdir()
    for place, name in ((plugins, "libjanus_videoroom.so"), (transports, "libjanus_pfunix.so")):
        (module,) = UNPACKED.glob(f"lib/*/janus/{place.name}/{name}")
        (place / name).symlink_to(module)
    (folder / "janus.jcfg").write_text(
        f'general: {{ plugins_folder = "{plugins}"; transports_folder = "{transports}";'
        f' loggers_folder = "{loggers}"; interface = "{_IP}"; session_timeout = 0;'
        " debug_level = 3; };"
    )
    (folder / "janus.transport.pfunix.jcfg").write_text(
        f'general: {{ enabled = true; path = "{control}"; }};'
    )
    return control

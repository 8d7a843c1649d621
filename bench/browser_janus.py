"""Chromium in a Janus VideoRoom. This script does the signalling, over Janus's Unix socket."""

import json
import socket
from pathlib import Path
from typing import Any

from harness import Network, wait_until
from harness.tabs import Tab

from .janus_room import UNPACKED, configure

_ROOM = 1
_GATHERED = """while (link.iceGatheringState !== "complete" && !/a=candidate/.test(
  link.localDescription.sdp)) await new Promise((resolve) => setTimeout(resolve, 1));
  return link.localDescription.sdp;"""
_OFFER = """(async () => {
  window.devices ??= await navigator.mediaDevices.getUserMedia(%s);
  const link = (window.sending = new RTCPeerConnection());
  for (const track of devices.getTracks()) {
    link.addTransceiver(track, { direction: "sendonly", streams: [devices] });
  }
  await link.setLocalDescription();
  %s
})()"""
_ANSWER = """(async () => {
  const link = (window.receiving = new RTCPeerConnection());
  const video = Object.assign(document.createElement("video"), { autoplay: true, id: "janus" });
  video.srcObject = new MediaStream();
  document.body.replaceChildren(video);
  link.ontrack = ({ track }) => video.srcObject.addTrack(track);
  await link.setRemoteDescription(%s);
  await link.setLocalDescription();
  %s
})()"""
RECEIVES = """receiving.getStats().then((rows) =>
  [...rows.values()].some((row) => row.type === "inbound-rtp" && row.packetsReceived > 0))"""


class BrowserRoom:
    """Janus hangs up on the browsers once this is gone."""

    def __init__(self, folder: Path, network: Network) -> None:
        folder.mkdir()
        control = configure(folder)
        with (folder / "janus.log").open("wb") as log:
            command = [UNPACKED / "bin/janus", "--configs-folder", folder]
            self.process = network.spawn(command, stdout=log, stderr=log)
        self._control = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        wait_until(lambda: self._control.connect_ex(str(control)) == 0, "Janus to start")
        self._control.settimeout(30)
        self._session = self._ask(janus="create")["data"]["id"]
        # Retransmissions of video are on in any room.
        self._tell(self._attach(), {"request": "create", "room": _ROOM, "videocodec": "vp8",
                                    "opus_fec": True, "transport_wide_cc_ext": True})

    def connect(self, sender: Tab, viewer: Tab, **devices: bool) -> None:
        offer = {"type": "offer", "sdp": sender.evaluate(_OFFER % (json.dumps(devices), _GATHERED))}
        body = {"request": "joinandconfigure", "room": _ROOM, "ptype": "publisher", "id": 1}
        answer = self._tell(self._attach(), body, jsep=offer)["jsep"]
        sender.evaluate(f"sending.setRemoteDescription({json.dumps(answer)})")
        while self._read()["janus"] != "webrtcup":
            pass
        handle = self._attach()
        body = {"request": "join", "room": _ROOM, "ptype": "subscriber", "feed": 1}
        offer = self._tell(handle, body)["jsep"]
        sdp = viewer.evaluate(_ANSWER % (json.dumps(offer), _GATHERED))
        self._tell(handle, {"request": "start"}, jsep={"type": "answer", "sdp": sdp})

    def _attach(self) -> int:
        plugin = "janus.plugin.videoroom"
        return int(self._ask(janus="attach", session_id=self._session, plugin=plugin)["data"]["id"])

    def _tell(self, handle: int, body: object, **more: object) -> Any:
        answer = self._ask(janus="message", session_id=self._session, handle_id=handle, body=body,
                           **more)
        assert "error" not in answer["plugindata"]["data"], answer
        return answer

    def _ask(self, **request: object) -> Any:
        self._control.send(json.dumps({"transaction": "t", **request}).encode())
        while "transaction" not in (answer := self._read()) or answer["janus"] == "ack":
            pass
        return answer

    def _read(self) -> Any:
        return json.loads(self._control.recv(1 << 16))

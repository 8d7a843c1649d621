"""Opens what a release has recorded."""

import json
import tarfile
from pathlib import Path
from typing import Any

from harness import Call, Event, Peer


def unpack(release: str, story: str, call: Call) -> dict[str, Any]:
    with tarfile.open(Path(__file__).with_name(f"{release}.tar.xz")) as archive:
        archive.extractall(call.folder / "released")
    for path in (call.folder / "released" / story).iterdir():
        path.rename(call.folder / path.name)
    notes: dict[str, Any] = json.loads((call.folder / "call.json").read_text())
    notes["printed"], notes["events"] = notes["events"], without_ids(notes["events"])
    call.invite = notes["first_invite"]
    return notes


def resume(call: Call, notes: dict[str, Any]) -> list[Peer]:
    peers = [call.add(name) for name, end in notes["ends"].items() if end == "connected"]
    call.settle()
    return peers


def applied(peer: Peer) -> list[Event]:
    return without_ids(peer.events("applied"))


def without_ids(events: list[Event]) -> list[Event]:
    """As the releases before 0.6.0 printed them, which was without members' ids."""
    return [{key: event[key] for key in event if key not in ("at", "id", "target_id")}
            for event in events]

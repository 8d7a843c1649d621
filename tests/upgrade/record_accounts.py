"""Records a backend's call, with its backup and signed minutes, for test_released_accounts.py.

    LANTERNHALL_BUILD=BUILD PYTHONPATH=tools python3 -m tests.upgrade.record_accounts RELEASE.tar.xz

BUILD is that release's build folder.
"""

import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from harness import Call, ImpairedNetwork, Peer
from harness.owner import Backend, run
from tests.upgrade.archives import applied
from tests.upgrade.record_calls import leave


def sign_in(call: Call, backend: Backend, name: str, account: str, **claims: object) -> Peer:
    device = run("key", call.folder / f"{name}.key")[1].strip()
    peer = call.add(name, grant=backend.grant(device, account, name, **claims))
    peer.chat().acked()
    return peer


def meet(call: Call, backend: Backend) -> dict[str, object]:
    """Bo and Ed are promoted, and each of them and Cy comes again on a phone. Ed's account is
    banned there. Bo's second ballot is refused, and the last vote stays open."""
    ada = sign_in(call, backend, "ada", "u1", role="moderator")
    guests = {name: sign_in(call, backend, name, f"u{number}")
              for number, name in enumerate(("bo", "cy", "di", "ed"), 2)}
    for account in "u2", "u5":
        assert backend.order("promote", "--account", account) == (0, "")
    for name in "cy", "ed":
        leave(guests[name])
    phone = sign_in(call, backend, "cy-phone", "u3")
    sign_in(call, backend, "ed-phone", "u5")
    assert backend.order("kick", "--account", "u5") == (0, "")
    ada.request("door", to="open").acked()
    ada.request("mute", account="u4").acked()
    backup = "--state-dir", next(call.folder.rglob("keeper.db")).parent, "--to"
    assert run("backup", *backup, call.folder / "backup")[0] == 0

    vote = ada.request("open_vote", question="A new roof?").acked()["index"]
    for voter, choice in (ada, "Yes"), (phone, "No"), (guests["bo"], "Yes"):
        voter.wait_for("applied", index=vote)
        voter.request("vote", vote=vote, choice=choice).acked()
    leave(guests["bo"])
    sign_in(call, backend, "bo-phone", "u2").request("vote", vote=vote, choice="Yes").answer()
    ada.request("close_vote").acked()
    ada.request("open_vote", question="A shed?").acked()
    time.sleep(4)  # members without a seat write at leisure
    return {"first_invite": call.invite, "call": backend.call, "events": applied(ada),
            "history": ada.events("history")[-1]["id"]}


def record(folder: Path) -> None:
    """All who are left after the meeting die, as in a power cut."""
    with ImpairedNetwork() as network, Call(folder, network) as call:
        backend = Backend(network, folder, call.rendezvous.address, "--demand-grants")
        call.invite = backend.call["invite"]
        notes = meet(call, backend)
        live = call.live()
        for fault in Peer.pause, Peer.kill:
            for peer in live:
                fault(peer)
        call.rendezvous.kill()
    code, minutes = run("export", "--state-dir", folder / "ada", "--identity", folder / "ada.key")
    assert code == 0, minutes
    (folder / "minutes.jsonl").write_text(minutes)
    notes["report"] = json.loads(run("verify", folder / "minutes.jsonl", "--json")[1])
    for file in *folder.glob("*.log"), *filter(Path.is_socket, folder.rglob("*")):
        file.unlink()
    (folder / "call.json").write_text(json.dumps(notes))


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(sys.argv[1], "w:xz") as archive:
        record(Path(scratch))
        archive.add(scratch, "accounts")


if __name__ == "__main__":
    main()

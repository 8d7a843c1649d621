"""Records the servers' and members' folders of a release with keepers, for test_released_stores.py.

    PYTHONPATH=tools python3 -m tests.upgrade.record_kept_calls PROGRAM RELEASE.tar.xz [STORY...]
"""

import json
import shutil
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from harness import Call, ImpairedNetwork, Peer
from harness.call import Rendezvous
from tests.upgrade.record_calls import leave

Story = Callable[[Call], None]


def orders(call: Call) -> None:
    ada, bo = call.live()
    cy, flo = call.add("cy"), call.add("flo")
    call.settle()
    for do, target in ("mute", cy), ("promote", bo), ("kick", flo):
        ada.request(do, target=target.name).acked()
        bo.chat().acked()
    flo.run.process.wait()
    cy.request("hand").acked()
    cy.request("post", body="aye").acked()


def long_chat(call: Call) -> None:
    """Long enough for a stored snapshot."""
    for number in range(400):
        call.live()[number % 2].request("chat", text=f"line {number} ".ljust(800, ".")).acked()


def deleted_chat(call: Call) -> None:
    ada, bo = call.live()
    bo.request("chat", text="to be deleted").acked()
    ada.request("delete_chat").acked()
    bo.chat().acked()


def reopened(call: Call) -> None:
    ada, bo = call.live()
    bo.chat().acked()
    call.rendezvous.kill()
    for file in (call.folder / "rendezvous.state").rglob("keeper.db*"):
        file.unlink()
    call.rendezvous.launch()
    bo.chat().acked()
    assert len({history["id"] for history in bo.events("history")}) == 2
    ada.chat().acked()


def reopened_with_a_new_invite(call: Call) -> None:
    ada = call.live()[0]
    ada.request("replace_invite").acked()
    call.invite = ada.wait_for("invite")["invite"]
    reopened(call)


def reopened_without_many_guests(call: Call) -> None:
    for number in range(30):
        guest = call.add(f"guest{number}")
        guest.chat().acked()
        leave(guest)
        if number >= 3:
            shutil.rmtree(guest.state_dir)
    reopened_with_a_new_invite(call)


def reopened_before_a_new_moderator(call: Call) -> None:
    """Cy misses the reopening, and Di's log begins after it."""
    ada, bo = call.live()
    cy = call.add("cy")
    cy.request("chat", text="carried").acked()
    leave(cy)
    reopened(call)
    for peer in bo, ada:
        leave(peer)
    call.restart(ada)
    ada.chat().acked()
    di = call.add("di")
    di.chat().acked()
    ada.request("promote", target=di.name).acked()


def orders_after_a_backup(call: Call) -> None:
    """Only a snapshot in each folder tells of the orders."""
    ada = call.live()[0]
    call.rendezvous.kill()
    shutil.copytree(call.folder / "rendezvous.state", call.folder / "backup",
                    ignore=lambda folder, names: [n for n in names if Path(folder, n).is_socket()])
    call.rendezvous.launch()
    cy = call.add("cy")
    cy.chat().acked()
    ada.request("promote", target=cy.name).acked()
    cy.wait_for("applied", index=ada.chat().acked()["index"])
    cy.request("delete_chat").acked()
    leave(cy)
    long_chat(call)


def chat_after_the_end(call: Call) -> None:
    """A member that has vanished keeps the roster from emptying."""
    ada, bo = call.live()
    cy = call.add("cy")
    call.settle()
    cy.request("hand").acked()
    for muted in ada, bo:
        ada.request("mute", target=muted.name).acked()
    cy.kill()
    ada.request("end")
    ada.request("chat", text="one more thing")
    for peer in ada, bo:
        peer.run.process.wait()
    for peer in ada, bo:
        call.restart(peer)
        peer.chat().acked()
    ada.wait_for_member("leave", cy, timeout_s=60)
    shutil.rmtree(cy.state_dir)


def second_meeting(call: Call) -> None:
    ada, bo = call.live()
    ada.request("mute", target=bo.name).acked()
    ada.request("who_may_share", to="moderators").acked()
    for peer in bo, ada:
        peer.chat().acked()
        leave(peer)
    for peer in ada, bo:
        call.restart(peer)
        peer.chat().acked()


def record(story: Story, program: Path, folder: Path) -> None:
    """The clerk leaves before the story, and all who are left after it die, as in a power cut."""
    folder.mkdir()
    with ImpairedNetwork() as network, Call(folder, network, program) as call:
        call.council = "members" if folder.name.endswith("members") else None
        servers: list[Rendezvous] = (
            call.use_three_servers() if folder.name.endswith("three") else [call.rendezvous])
        ada, _ = call.gather(2)
        clerk = call.add("clerk")
        clerk.chat().acked()
        leave(clerk)
        story(call)
        time.sleep(4)  # members without a seat write at leisure
        live = call.live()
        events = {event["index"]: event for event in ada.events("applied")}
        notes = {
            "first_invite": call.invite,
            "ends": {peer.name: peer.state for peer in live},
            "events": [{k: e[k] for k in e if k != "at"} for e in events.values()],
            "deleted_through": max((e["through"] for e in ada.events("chat_deleted")), default=0),
            "history": ada.events("history")[-1]["id"],
        }
        for fault in Peer.pause, Peer.kill:
            for peer in live:
                fault(peer)
        for server in servers:
            server.kill()
    for file in *folder.glob("*.log"), *filter(Path.is_socket, folder.rglob("*")):
        file.unlink()
    (folder / "call.json").write_text(json.dumps(notes))


def main() -> None:
    stories = {story.__name__: story for story in (
        orders, long_chat, deleted_chat, reopened, reopened_with_a_new_invite, chat_after_the_end,
        second_meeting, reopened_without_many_guests, reopened_before_a_new_moderator,
        orders_after_a_backup)}
    stories |= {"orders_on_three": orders, "deleted_chat_on_three": deleted_chat,
                "orders_under_members": orders,
                "chat_after_the_end_under_members": chat_after_the_end}
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(sys.argv[2], "w:xz") as archive:
        for name in sys.argv[3:] or stories:
            record(stories[name], Path(sys.argv[1]), Path(scratch, name))
            archive.add(Path(scratch, name), name)


if __name__ == "__main__":
    main()

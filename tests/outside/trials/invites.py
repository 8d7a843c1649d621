"""Who an invite lets in."""

import os
import signal
from collections.abc import Callable

from tests.outside.trials.peer import Peer, wait
from tests.outside.trials.stage import Stage, assert_kept_out, assert_whole


def _has_stored(stage: Stage, peer: Peer, invite: str) -> bool:
    return any(invite.encode() in file.read_bytes() for file in (stage.folder / peer.name).iterdir()
               if file.name in ("state.db", "state.db-wal"))


def _new_invite(stage: Stage, members: list[Peer]) -> str:
    """A kick replaces it too, so this is the one that all have once the orders are through."""
    members[0].do("chat", text="after the orders")
    for member in members:
        member.expect("applied", text="after the orders")
        member.stats()
    invites = {str(member.last("invite")["invite"]) for member in members}
    assert len(invites) == 1 and stage.invite not in invites, f"the new invites are {invites}"
    return invites.pop()


def _assert_replaced(stage: Stage, members: list[Peer], kicked: Peer, new: str) -> None:
    assert kicked.exit_code() == 3, f"{kicked.name} ended with {kicked.process.returncode}"
    stranger = stage.join("stranger")
    back = stage.join(kicked.name)
    members = [*members, stage.join("invited", new)]
    assert_whole(members)
    assert_kept_out(stranger)
    # A member's own folder makes up for its old invite.
    wait("the new invite is stored", lambda: _has_stored(stage, members[1], new))
    members[1].kill()
    members[1] = stage.join(members[1].name)
    assert_whole(members)
    for outsider in (stranger, back):
        assert not outsider.printed("state", state="connected"), f"{outsider.name} got in"
    assert not stranger.printed("applied"), "the stranger read the log"
    assert (new not in str(kicked.events + back.events)
            and not _has_stored(stage, kicked, new)), f"{kicked.name} learnt the new invite"


def replaced_invite(stage: Stage) -> None:
    """The old invite admits nobody, the new one does, and a kicked member never learns it."""
    ada, bo, cy, di = stage.call("ada", "bo", "cy", "di")
    assert bo.answer(bo.request("replace_invite"))["event"] == "refused", "anyone may replace it"
    ada.request("kick", target="di")
    ada.do("replace_invite")
    _assert_replaced(stage, [ada, bo, cy], di, _new_invite(stage, [ada, bo, cy]))


def invite_after_kicking_host(stage: Stage) -> None:
    """The same when the kicked member is the host, and reads both orders before anyone else."""
    ada, bo, cy, di = stage.call("ada", "bo", "cy", "di")
    ada.do("transfer_host", to="di")
    ada.request("kick", target="di")
    ada.do("replace_invite")
    _assert_replaced(stage, [ada, bo, cy], di, _new_invite(stage, [ada, bo, cy]))


def invite_after_host_dies(stage: Stage) -> None:
    """The same when the host dies as it acknowledges, and the kicked member was frozen."""
    ada, *rest, eve = stage.call("ada", "bo", "cy", "di", "fay", "eve")
    if stage.council == "members":
        wait("five vote", lambda: sum(each.stats()["voter"] for each in (ada, *rest, eve)) == 5)
    eve.process.send_signal(signal.SIGSTOP)
    ada.do("kick", target="eve")
    ada.do("replace_invite")
    ada.kill()
    eve.process.send_signal(signal.SIGCONT)
    _assert_replaced(stage, rest, eve, _new_invite(stage, rest))


def _typo(invite: str, at: int) -> str:
    return invite[:at] + ("A" if invite[at] != "A" else "B") + invite[at + 1:]


PASTED: dict[str, Callable[[str], str]] = {
    "quoted": lambda invite: f'"{invite}"',
    "single-quoted": lambda invite: f"'{invite}'",
    "padded": lambda invite: f"  {invite} \n",
    "wrapped": lambda invite: f"{invite[:30]}\r\n{invite[30:60]}\n  {invite[60:]}",
}


def pasted_invites(stage: Stage) -> None:
    """Quotes, spaces and line breaks are ignored, and a typing error anywhere is caught."""
    stage.rendezvous()
    peers = [stage.start("ada")]
    invite = stage.invite
    peers += [stage.join(name, paste(invite)) for name, paste in PASTED.items()]
    assert_whole(peers)
    damaged = [invite[:-1], invite[:40], invite[4:], invite + "A", invite * 2, invite.lower(),
               *(_typo(invite, at) for at in range(len(invite)))]
    for text in damaged:
        peer = stage.join("typist", text)
        wait("the typist starts or ends", lambda: peer.events or peer.ended)
        assert not peer.printed("ready"), f"{text} passed for {invite}"
        assert peer.exit_code() == 1 and "invite" in peer.stderr, f"{text} gave {peer.stderr!r}"
    os.environ["LANTERNHALL_INVITE"] = invite
    stage.run("discreet", "join", "--name=discreet").expect("state", state="connected")

"""A reopening takes in what a guest who is there holds."""

from harness import Call, Peer, wait_until
from tests.process.test_kept_calls import lose_logs

LINE = "the motion is carried"


def leave(*peers: Peer) -> None:
    for peer in peers:
        peer.stop()
        peer.run.process.wait()


def reopen(call: Call, moderator: Peer, *others: Peer, without: tuple[Peer, ...] = ()) -> None:
    for peer in *others, moderator:
        call.restart(peer)
        wait_until(lambda: peer.state == "disconnected" or not peer.alive, f"{peer} to wait")
    moderator.reopen_without(*(peer.name for peer in without))
    moderator.chat().acked()


def require_line_at(peer: Peer) -> None:
    peer.chat().acked()
    assert peer.events("applied", text=LINE)


def test_a_guest_who_missed_the_reopeners_promotion_gives_her_his_events(call: Call) -> None:
    founder, absent, guest = call.gather(3)
    leave(absent)
    guest.request("chat", text=LINE).acked()
    leave(guest, founder)
    call.restart(founder)
    (heir,) = call.gather(1)
    founder.request("promote", target=heir.name).acked()
    heir.chat().acked()
    leave(founder, heir)
    lose_logs(call)
    reopen(call, heir, guest, without=(founder, absent))
    leave(guest, heir)

    call.restart(absent)
    require_line_at(absent)


def test_a_call_that_is_taken_back_keeps_a_guests_later_line(call: Call) -> None:
    chair, kicked, guest = call.gather(3)
    chair.request("promote", target=kicked.name).acked()
    kicked.chat().acked()
    leave(kicked)
    chair.request("kick", target=kicked.name).acked()
    leave(chair)
    guest.request("chat", text=LINE).acked()
    leave(guest)
    lose_logs(call)
    reopen(call, kicked, without=(chair, guest))
    leave(kicked)

    reopen(call, chair, guest)
    require_line_at(chair)


def test_a_reopening_waits_for_the_guest_who_holds_a_later_line(call: Call) -> None:
    chair, guest = call.gather(2)
    leave(chair)
    index = guest.request("chat", text=LINE).acked()["index"]
    leave(guest)
    lose_logs(call)
    call.restart(chair)
    asked = chair.request("reopen")
    chair.wait_for("state", reopening_waits_for=[guest.name])

    call.restart(guest)
    asked.acked()
    chair.wait_for("applied", index=index, text=LINE)

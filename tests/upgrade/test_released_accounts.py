"""What 0.6.0 stored of a backend's call opens whole. record_accounts.py made it."""

import json
import shutil
from typing import Any

from harness import Call, ImpairedNetwork, Peer, wait_until
from harness.owner import Backend, run
from tests.upgrade.archives import applied, unpack
from tests.upgrade.record_accounts import sign_in


def upgrade(call: Call, store: str = "") -> tuple[dict[str, Any], Backend]:
    """The server starts from that folder of the archive, or else from its own."""
    server = call.rendezvous
    server.kill()
    shutil.rmtree(call.folder / "rendezvous.state", ignore_errors=True)
    notes = unpack("87c52bc2-accounts", "accounts", call)
    if store:
        server.options = "--state-dir", call.folder / store
    else:
        server.options = ("--moved",)  # since the archive has copied it
        server.launch()
        assert server.process and server.process.wait(10) == 0
        server.options = ()
    server.launch()
    return notes, Backend.of(call.network, call.folder / "owner.pem", notes["call"])


def come_back(call: Call, backend: Backend, name: str, account: str, **claims: object) -> Peer:
    device = run("key", call.folder / f"{name}.key")[1].strip()
    return call.add(name, grant=backend.grant(device, account, name, **claims))


def test_members_go_on_with_every_event_and_the_open_vote(
    call: Call, network: ImpairedNetwork
) -> None:
    notes, backend = upgrade(call)
    ada = sign_in(call, backend, "ada", "u1", role="moderator")
    others = sign_in(call, backend, "cy-phone", "u3"), sign_in(call, backend, "di", "u4")

    for peer in ada, *others:
        peer.wait_for("applied", index=notes["events"][-1]["index"])

    assert applied(ada)[:len(notes["events"])] == notes["events"]
    assert ada.events("history")[-1]["id"] == notes["history"]
    for peer in others:
        assert notes["events"][-1] in applied(peer)
    assert [one["name"] for one in ada.stats()["members"] if one["muted"]] == ["di"]


def test_a_banned_account_stays_out_on_a_new_device(call: Call, network: ImpairedNetwork) -> None:
    _, backend = upgrade(call)
    sign_in(call, backend, "ada", "u1", role="moderator")
    tablet = come_back(call, backend, "ed-tablet", "u5")

    assert tablet.run.process.wait(30) == 1
    assert "removed this account" in tablet.log.read_text()


def test_a_backup_is_restored_and_loses_no_event_that_the_chair_holds(
    call: Call, network: ImpairedNetwork
) -> None:
    notes, backend = upgrade(call, "backup")
    laptop = come_back(call, backend, "bo", "u2")
    ada = come_back(call, backend, "ada", "u1", role="moderator")
    for peer in laptop, ada:
        peer.wait_for("state", needs_reopening=True)
    laptop.request("reopen")
    wait_until(lambda: "ada" not in laptop.events("state")[-1].get("reopening_waits_for", ["ada"]),
               "the reopening to hold the chair's events")
    laptop.request("reopen", force=True).acked()
    # The archive has used the harness's request ids, so a line with one would count as a retry.
    ada.write(b'{"do":"chat","request":"reopened","text":"we are back"}\n')
    for peer in laptop, ada:
        peer.wait_for("applied", text="we are back")

    assert notes["events"][-1] in applied(laptop)
    assert applied(ada)[:len(notes["events"])] == notes["events"]


def test_its_signed_minutes_verify_and_can_be_signed_again(
    call: Call, network: ImpairedNetwork
) -> None:
    notes, _ = upgrade(call)
    released = call.folder / "minutes.jsonl"
    code, minutes = run("export", "--state-dir", call.folder / "ada",
                        "--identity", call.folder / "ada.key")
    assert code == 0, minutes
    (again := call.folder / "again.jsonl").write_text(minutes)

    for file in released, again:
        code, report = run("verify", file, "--json", "--call", notes["call"]["call"])
        assert code == 0, report
        recount = json.loads(report)
        assert recount["votes"][0].pop("electorate_checked") is False
        assert recount == notes["report"]

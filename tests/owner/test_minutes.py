"""Signed minutes, as `export` makes them and `verify` checks them."""

import base64
import hashlib
import json
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness import Call, Peer
from harness.owner import Backend, run
from tests.owner.test_owner import connected, sign_in


def signed_again(lines: list[dict[str, Any]], identity: Path) -> list[dict[str, Any]]:
    """As docs/votes.md gives the format."""
    last = {key: value for key, value in lines[-1].items() if key != "signature"}
    digest = bytes(32)
    for line in [*lines[:-1], last]:
        text = json.dumps(line, sort_keys=True, separators=(",", ":"))
        digest = hashlib.blake2b(text.encode(), key=digest, digest_size=32).digest()
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(identity.read_text().split()[1]))
    signature = base64.urlsafe_b64encode(key.sign(b"\x13lanternhall minutes" + digest))
    return [*lines[:-1], last | {"signature": signature.decode().rstrip("=")}]


def test_verify_recounts_and_notices_each_change_even_by_the_chair(call: Call) -> None:
    ada, bo, cy = call.gather(3)
    bo.request("chat", text="I object").acked()
    vote = ada.request("open_vote", question="A shed?", choices=["Aye", "Nay"]).acked()["index"]
    for voter, choice in (bo, "Nay"), (cy, "Aye"), (ada, "Aye"):
        voter.wait_for("applied", index=ada.events("applied")[-1]["index"])
        cast = voter.request("vote", vote=vote, choice=choice).acked()
        ada.wait_for("applied", index=cast["index"])
    closing = bo.wait_for("applied", index=ada.request("close_vote").acked()["index"])
    for peer in bo, ada:
        peer.stop()
        peer.run.process.wait()
    assert "only a moderator" in run("export", "--state-dir", bo.state_dir,
                                     "--identity", bo.identity)[1]
    text = run("export", "--state-dir", ada.state_dir, "--identity", ada.identity)[1]
    lines = [json.loads(line) for line in text.splitlines()]

    def verify(edited: list[dict[str, Any]], *options: str) -> tuple[int, str]:
        file = call.folder / "minutes.jsonl"
        file.write_text("".join(json.dumps(line) + "\r\n" for line in edited), "utf-8-sig")
        return run("verify", file, *options)

    code, verdict = verify(lines, "--call", ada.wait_for("ready")["call"])
    assert code == 0
    assert "Aye: 2\n    cy\n    ada\n  Nay: 1\n    bo\n" in verdict
    assert f"3 of 3 voted. Fingerprint {closing['fingerprint']}" in verdict
    [recount] = json.loads(verify(lines, "--json")[1])["votes"]
    assert (recount["totals"], recount["fingerprint"]) == ([2, 1], closing["fingerprint"])
    assert recount["ballots"][0] == {"name": "bo", "account": "", "choice": "Nay"}
    assert verify(signed_again(lines, ada.identity)) == (0, verdict)
    assert verify(lines, "--call", 32 * "0")[0] == 1
    for at, line in enumerate(lines):
        assert verify(lines[:at] + lines[at + 1:])[0] == 1, line
        assert verify([*lines[:at], line | {"from": "eve"}, *lines[at + 1:]])[0] == 1, line

    nay = next(at for at, line in enumerate(lines) if line.get("choice") == "Nay")
    gap = {"event": "forgotten", "first": lines[nay]["index"], "last": lines[nay]["index"]}
    for at, forged, why in ((nay, lines[nay] | {"choice": "Aye"}, "does not say what its voter"),
                            (nay, gap, "a ballot was left out"),
                            (nay - 1, lines[nay - 1] | {"question": "A barn?"}, "the question")):
        code, verdict = verify(signed_again([*lines[:at], forged, *lines[at + 1:]], ada.identity))
        assert code == 1 and why in verdict
    by_a_guest = lines[-1] | {"key": run("key", bo.identity)[1].strip()}
    assert "has been a moderator" in verify(signed_again([*lines[:-1], by_a_guest], bo.identity))[1]


def leave(peer: Peer) -> None:
    peer.stop()
    peer.run.process.wait()


def export(peer: Peer, *options: object) -> tuple[int, str]:
    return run("export", "--state-dir", peer.state_dir, "--identity", peer.identity, *options)


def verdict_on(call: Call, text: str, *options: str) -> tuple[int, str]:
    (file := call.folder / "minutes.jsonl").write_text(text)
    return run("verify", file, *options)


def hold_a_vote(chair: Peer, question: str) -> int:
    vote: int = chair.request("open_vote", question=question).acked()["index"]
    chair.request("vote", vote=vote, choice="No").acked()
    chair.request("close_vote").acked()
    return vote


def test_each_meeting_can_be_signed_and_an_order_after_it_is_no_meeting(call: Call) -> None:
    backend = Backend(call.network, call.folder, call.rendezvous.address)
    call.invite = backend.call["invite"]
    ada = connected(sign_in(call, backend, "ada", "u1", role="moderator"))
    first = hold_a_vote(ada, "A roof?")
    leave(ada)
    call.restart(ada)
    ada.chat().acked()
    hold_a_vote(ada, "A shed?")
    leave(ada)
    assert backend.order("door", "open") == (0, "")
    call.restart(ada)
    ada.wait_for("state", ada.run.started_at, state="connected")
    ada.wait_for("applied", kind="door")
    leave(ada)

    def questions(*options: object) -> list[str]:
        report = json.loads(verdict_on(call, export(ada, *options)[1], "--json")[1])
        return [vote["question"] for vote in report["votes"]]

    assert questions() == ["A shed?"]
    assert questions("--meeting", first) == ["A roof?"]
    code, why = export(ada, "--meeting", 999)
    assert code == 1 and "no event with the index 999" in why


def test_a_chair_cannot_change_the_electorate_unnoticed(call: Call) -> None:
    ada, _, _ = call.gather(3)
    hold_a_vote(ada, "Sell the garden?")
    leave(ada)
    lines = [json.loads(line) for line in export(ada)[1].splitlines()]
    for electorate, code in (3, 0), (1, 1):
        edited = [line | {"electorate": electorate} if "electorate" in line else line
                  for line in lines]
        text = "\n".join(map(json.dumps, signed_again(edited, ada.identity)))
        assert verdict_on(call, text)[0] == code


def test_an_edit_that_other_readers_would_see_is_refused_with_its_line(call: Call) -> None:
    (ada,) = call.gather(1)
    ada.request("chat", text="I object").acked()
    hold_a_vote(ada, "Sell the garden?")
    leave(ada)
    text = export(ada)[1]
    lines = text.splitlines()
    chat, ballot = (next(line for line in lines if f'"kind":"{kind}"' in line)
                    for kind in ("chat", "ballot"))
    agreement = chat.replace("I object", "I agree")

    assert verdict_on(call, text)[0] == 0
    for line, edited in ((ballot, '{"choice":"Yes",' + ballot[1:]),
                         (chat, f"{chat}\0\r{agreement}"), (chat, agreement)):
        code, why = verdict_on(call, text.replace(line, edited))
        assert code == 1 and f"line {lines.index(line) + 1}:" in why, edited

"""A state folder keeps its call, what the call has confirmed, and what its user switched off."""

import base64
import resource
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import Call, Event, Peer, wait_until
from harness.clock import PATIENCE_S
from harness.preload import HANGING_SYNC, preload

NO_HARD_LINKS = """
#include <errno.h>
int link(const char* from, const char* to) {
  errno = EPERM;
  return -1;
}
"""
SLOW_WORKERS = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void* bytes, size_t size, off64_t at) {
  if (gettid() != getpid()) usleep(200000);
  return syscall(SYS_pwrite64, fd, bytes, size, at);
}
"""
STILL_OFF = "your microphone is still switched off"


def leave(peer: Peer) -> None:
    peer.stop()
    assert peer.run.process.wait(PATIENCE_S) == 0


def launch(call: Call, peer: Peer, *words: object) -> None:
    peer.launch([call.program, *words, "--json", "--listen", f"{peer.machine.ip}:0"])


def run(call: Call, peer: Peer, *words: object) -> Event:
    """With the peer's folder and identity, and no name unless given. Gives `ready`."""
    launch(call, peer, *words, "--state-dir", peer.state_dir, "--identity", peer.identity)
    return of_this_run(peer, "ready")


def of_this_run(peer: Peer, event: str, **fields: object) -> Event:
    return peer.wait_for(event, peer.run.started_at, PATIENCE_S, **fields)


def refusal(call: Call, *words: object) -> str:
    command = [call.program, *words, "--listen", "127.0.0.1:0"]
    process = call.network.spawn(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    _, complaint = process.communicate(timeout=PATIENCE_S)
    assert process.returncode == 1
    return complaint.decode()


def start_words(call: Call) -> list[object]:
    council = ["--council", call.council] if call.council else []
    return ["start", "--rendezvous", call.rendezvous.address, *council]


def fill_disk(peer: Peer) -> tuple[int, int]:
    """No write to any file succeeds from now on. Gives the limits that make room again."""
    full = 0, resource.RLIM_INFINITY
    return resource.prlimit(peer.run.process.pid, resource.RLIMIT_FSIZE, full)


def replace_invite(moderator: Peer) -> str:
    known = len(moderator.events("invite"))
    moderator.request("replace_invite").acked()
    wait_until(lambda: len(moderator.events("invite")) > known, "a new invite")
    return str(moderator.events("invite")[-1]["invite"])


def damage(folder: Path) -> None:
    (folder / "state.db").write_bytes(b"x" * 4096)


def mend(folder: Path) -> None:
    """As docs/state.md says."""
    for file in folder.glob("state.db*"):
        file.unlink()


def test_a_start_that_is_killed_just_after_ready_keeps_its_call(
    call: Call, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    with monkeypatch.context() as slow:
        preload(slow, tmp_path, SLOW_WORKERS)
        ada = call.add()
    ada.kill()
    bo = call.add()

    assert run(call, ada, *start_words(call))["invite"] == call.invite
    bo.chat().acked()
    assert [one["name"] for one in ada.stats()["members"] if one["moderator"]] == [ada.name]


def test_start_returns_to_its_call_from_a_mended_folder(call: Call) -> None:
    ada, bo, _ = call.gather(3)
    index = bo.chat().acked()["index"]
    leave(ada)
    damage(ada.state_dir)
    mend(ada.state_dir)

    ready = run(call, ada, *start_words(call))
    assert (ready["invite"], ready["name"]) == (call.invite, ada.name)
    assert ada.chat().acked()["index"] > index


def test_a_mended_folder_of_an_earlier_release_asks_for_the_invite(call: Call) -> None:
    ada, _, _ = call.gather(3)
    leave(ada)
    (ada.state_dir / "state.call").unlink(missing_ok=True)
    damage(ada.state_dir)
    words = *start_words(call), "--state-dir", ada.state_dir, "--identity", ada.identity
    assert "damaged" in refusal(call, *words)
    mend(ada.state_dir)
    assert "`join` and the invite" in refusal(call, *words)

    call.restart(ada)
    ada.chat().acked()
    leave(ada)
    assert run(call, ada, *start_words(call))["invite"] == call.invite


def expect_it_off_after_damage_and_mending(call: Call, ada: Peer) -> None:
    damage(ada.state_dir)
    words = "join", call.invite, "--state-dir", ada.state_dir, "--identity", ada.identity
    assert "damaged" in refusal(call, *words)
    mend(ada.state_dir)

    call.restart(ada)
    of_this_run(ada, "warning", why=STILL_OFF)


def test_mending_a_folder_of_an_earlier_release_switches_nothing_on(call: Call) -> None:
    ada, _, _ = call.gather(3)
    ada.request("devices", microphone=False).acked()
    leave(ada)
    for name in "state.call", "switches":
        (ada.state_dir / name).unlink()
    expect_it_off_after_damage_and_mending(call, ada)


def test_a_mistaken_invite_does_not_displace_the_right_one(call: Call) -> None:
    ada, _ = call.gather(2)
    outdated, call.invite = call.invite, replace_invite(ada)
    cy = call.add()
    cy.chat().acked()
    leave(cy)
    run(call, cy, "join", outdated)
    cy.kill()

    assert run(call, cy, "join", call.invite)["invite"] == call.invite
    ada.wait_for("applied", index=cy.chat().acked()["index"])


def test_the_first_invite_outlasts_any_number_of_replacements(call: Call) -> None:
    ada, _, cy = call.gather(3)
    for _ in range(70):
        newest = replace_invite(ada)
        cy.wait_for("invite", invite=newest)
    leave(cy)

    assert run(call, cy, "join", call.invite)["invite"] == newest


def test_a_newer_code_is_tried_and_an_older_one_is_not(call: Call) -> None:
    ada, bo, cy, di, _ = call.gather(5)
    ada.request("kick", target=cy.name).acked()
    older = bo.wait_for("invite")["invite"]
    leave(bo)
    kicked_at = ada.request("kick", target=di.name)
    newer = ada.wait_for("invite", kicked_at.sent_at)["invite"]

    assert run(call, bo, "join", newer)["invite"] == newer
    of_this_run(bo, "state", state="connected")
    leave(bo)
    assert run(call, bo, "join", older)["invite"] == newer


def test_a_refused_name_does_not_stick_and_an_accepted_one_does(call: Call) -> None:
    ada, _, cy = call.gather(3)
    leave(cy)
    run(call, cy, "join", call.invite, "--name", ada.name)
    assert cy.run.process.wait(PATIENCE_S) == 1
    assert run(call, cy, "join", call.invite)["name"] == cy.name
    cy.chat().acked()
    leave(cy)

    run(call, cy, "join", call.invite, "--name", "cyril")
    cy.chat().acked()
    leave(cy)
    assert run(call, cy, "join", call.invite)["name"] == "cyril"


def test_the_folder_of_a_refused_join_is_free_for_a_call_of_its_own(call: Call) -> None:
    (ada,) = call.gather(1)
    ada.kill()
    call.restart(ada)  # a later history, which a visitor notes in its header
    ada.chat().acked()
    folder = call.folder / "visitor"
    assert "name" in refusal(call, "join", call.invite, "--name", ada.name, "--state-dir", folder)

    theirs, call.invite = call.invite, ""
    assert call.add("own", state_dir=folder, identity=None).chat().acked()["index"] == 2
    assert call.invite != theirs


def test_start_keeps_the_calls_first_rendezvous_first(call: Call) -> None:
    (ada,) = call.gather(1)
    ada.chat().acked()
    leave(ada)
    first, added = call.rendezvous.address, f"{call.rendezvous.machine.ip}:7101"

    invite = run(call, ada, "start", "--rendezvous", f"{added},{first}")["invite"]
    fields = base64.urlsafe_b64decode(invite[4:] + "==")
    assert fields.index(first.encode()) < fields.index(added.encode())


def test_start_with_a_folder_finds_members_at_a_rendezvous_that_it_is_not_given(call: Call) -> None:
    ada, bo, _ = call.gather(3)
    leave(ada)
    others = ",".join(f"{call.rendezvous.machine.ip}:{port}" for port in range(7101, 7109))

    run(call, ada, "start", "--rendezvous", others)
    bo.wait_for("applied", index=ada.chat().acked()["index"])


def test_a_former_rendezvous_that_answers_is_kept_for_those_who_are_away(call: Call) -> None:
    ada, bo = call.gather(2)
    leave(bo)
    other = f"{call.rendezvous.machine.ip}:7101"
    call.network.spawn([call.program, "rendezvous", "--listen", other])
    for _ in range(2):
        leave(ada)
        run(call, ada, "start", "--rendezvous", other)
        ada.chat().acked()

    call.restart(bo)
    bo.chat().acked()


@pytest.mark.parametrize("is_mended", [False, True])
def test_the_first_invite_finds_the_call_at_the_rendezvous_that_the_folder_knows(
    call: Call, is_mended: bool
) -> None:
    ada = call.add(servers=f"{call.rendezvous.machine.ip}:7101")
    leave(ada)
    moved = run(call, ada, *start_words(call))["invite"]
    first, call.invite = call.invite, moved
    (bo,) = call.gather(1)
    leave(bo)
    leave(ada)  # or she would find the next run at its address
    run(call, ada, *start_words(call))
    ada.chat().acked()

    if is_mended:
        mend(bo.state_dir)
    call.invite = first
    call.restart(bo)
    bo.chat().acked()


@pytest.mark.council("members")
class TestStartWithNoFolder:
    """Only a call of members can be over, so only there does `start` have to look for it."""

    @pytest.fixture
    def ada(self, call: Call, monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Peer:
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
        (ada,) = call.gather(1, state_dir=None, identity=None)
        ada.chat().acked()
        return ada

    @staticmethod
    def start(call: Call, ada: Peer) -> str:
        launch(call, ada, *start_words(call), "--name", ada.name)
        return str(of_this_run(ada, "ready")["invite"])

    def test_makes_no_second_call_beside_a_running_one(self, call: Call, ada: Peer) -> None:
        call.gather(2)
        assert "in use" in refusal(call, *start_words(call), "--name", ada.name)
        leave(ada)
        assert self.start(call, ada) == call.invite

    def test_keeps_its_call_if_it_cannot_ask(self, call: Call, ada: Peer) -> None:
        leave(ada)
        call.rendezvous.kill()
        assert self.start(call, ada) == call.invite

    def test_returns_to_a_call_that_everyone_has_left_and_switches_nothing_on(
        self, call: Call, ada: Peer
    ) -> None:
        ada.request("devices", microphone=False).acked()
        leave(ada)
        assert self.start(call, ada) == call.invite
        of_this_run(ada, "warning", why=STILL_OFF)

    @pytest.mark.parametrize("letter", ["a digit", "no digit"])
    def test_finds_its_call_although_the_note_of_it_is_damaged(
        self, call: Call, ada: Peer, letter: str
    ) -> None:
        call.gather(2)
        leave(ada)
        note = Path(ada.events("ready")[0]["state_dir"]).with_name("last-start-ada")
        whole = note.read_text()
        wrong = "p" if letter == "no digit" else "1" if whole[5] == "0" else "0"
        note.write_text(whole[:5] + wrong + whole[6:])

        assert self.start(call, ada) == call.invite
        assert note.read_text() == whole

    def test_needs_no_room_for_a_note_that_it_has_already(self, call: Call, ada: Peer) -> None:
        call.gather(2)
        leave(ada)
        note = Path(ada.events("ready")[0]["state_dir"]).with_name("last-start-ada")
        written = note.stat().st_mtime_ns

        assert self.start(call, ada) == call.invite
        assert note.stat().st_mtime_ns == written

    def test_tells_a_note_that_is_cut_short_from_a_deleted_folder(
        self, call: Call, ada: Peer
    ) -> None:
        leave(ada)
        folder = Path(ada.events("ready")[0]["state_dir"])
        note = folder.with_name("last-start-ada")
        whole = note.read_text()
        note.write_text(whole[:5])
        assert str(note) in refusal(call, *start_words(call), "--name", ada.name)

        note.write_text(whole)
        shutil.rmtree(folder)
        assert self.start(call, ada) != call.invite

    def test_finds_its_call_from_a_mended_folder(self, call: Call, ada: Peer) -> None:
        call.gather(2)
        leave(ada)
        mend(Path(ada.events("ready")[0]["state_dir"]))
        assert self.start(call, ada) == call.invite
        ada.chat().acked()

    def test_looks_where_its_call_was_although_given_another_rendezvous(
        self, call: Call, ada: Peer
    ) -> None:
        call.gather(2)
        leave(ada)
        other = f"{call.rendezvous.machine.ip}:7101"
        call.network.spawn([call.program, "rendezvous", "--listen", other])
        launch(call, ada, "start", "--rendezvous", other, "--name", ada.name)
        assert of_this_run(ada, "ready")["state_dir"] == ada.events("ready")[0]["state_dir"]

    def test_stays_with_its_call_however_often_it_is_given_another_rendezvous(
        self, call: Call, ada: Peer
    ) -> None:
        bo, _ = call.gather(2)
        other = f"{call.rendezvous.machine.ip}:7101"
        call.network.spawn([call.program, "rendezvous", "--listen", other])
        for _ in range(2):
            leave(ada)
            launch(call, ada, "start", "--rendezvous", other, "--name", ada.name)
            assert of_this_run(ada, "ready")["state_dir"] == ada.events("ready")[0]["state_dir"]
            bo.wait_for("applied", index=ada.chat().acked()["index"])

    def test_finds_a_call_with_a_new_invite_whose_members_are_cut_off(
        self, call: Call, ada: Peer
    ) -> None:
        bo, cy = call.gather(2)
        ada.request("promote", target=bo.name).acked()
        leave(ada)
        call.invite = replace_invite(bo)
        call.rendezvous.kill()  # with what was listed under the first invite
        call.rendezvous.launch()
        di = call.add()
        di.chat().acked()  # so the call is listed again
        for member in bo, cy, di:
            member.run.process.send_signal(signal.SIGSTOP)
        try:
            self.start(call, ada)
        finally:
            for member in bo, cy, di:
                member.run.process.send_signal(signal.SIGCONT)
        assert of_this_run(ada, "ready")["state_dir"] == ada.events("ready")[0]["state_dir"]

    @pytest.mark.parametrize("guest_waits", [True, False])
    def test_looks_for_a_guest_who_waits_with_a_replaced_invite(
        self, call: Call, ada: Peer, guest_waits: bool
    ) -> None:
        bo, cy = call.gather(2)
        call.wait_for_voters(3)
        bo.kill()
        ada.wait_for_member("leave", bo, 60)
        leave(cy)
        for _ in range(60):
            replace_invite(ada)
        leave(ada)
        call.rendezvous.kill()  # with what the meeting has left there
        call.rendezvous.launch()
        if guest_waits:
            call.restart(bo)
        self.start(call, ada)

        folders = [ready["state_dir"] for ready in ada.events("ready")]
        assert folders[0] == folders[1]
        if guest_waits:
            bo.chat().acked()

    def test_finds_its_call_after_many_replacements(self, call: Call, ada: Peer) -> None:
        bo, _ = call.gather(2)
        ada.request("promote", target=bo.name).acked()
        leave(ada)
        for _ in range(400):
            bo.request("replace_invite").acked()
        call.rendezvous.kill()  # with what was listed under the first invite
        call.rendezvous.launch()
        assert self.start(call, ada) == call.invite

    def test_finds_its_call_after_the_invite_was_replaced(self, call: Call, ada: Peer) -> None:
        bo, _ = call.gather(2)
        call.wait_for_voters(3)
        ada.request("promote", target=bo.name).acked()
        ada.kill()
        replace_invite(bo)
        time.sleep(30)  # until the rendezvous has dropped what was listed under the old one
        self.start(call, ada)
        of_this_run(ada, "state", state="connected")
        assert bo.name in [member["name"] for member in ada.stats()["members"]]


@pytest.mark.parametrize("name", ["set-aside-for-choir", "set-aside-2027-choir",
                                  "set-aside-2027-01-08"])
def test_a_folder_whose_name_only_sounds_set_aside_meets_the_call(call: Call, name: str) -> None:
    call.gather(1)
    call.add(state_dir=call.folder / name).chat().acked(10)


def test_a_switch_outlasts_a_crash_while_the_disk_is_full(call: Call) -> None:
    (ada,) = call.gather(1)
    fill_disk(ada)
    ada.request("devices", microphone=False).acked()
    ada.kill()

    call.restart(ada)
    of_this_run(ada, "warning", why=STILL_OFF)


def test_a_switch_outlasts_a_crash_while_the_disk_hangs(
    call: Call, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    hang = tmp_path / "hang"
    preload(monkeypatch, tmp_path, HANGING_SYNC, HANG_WHILE=hang)
    (ada,) = call.gather(1)
    hang.touch()
    ada.chat()
    ada.request("devices", microphone=False).acked()
    ada.kill()
    hang.unlink()

    call.restart(ada)
    of_this_run(ada, "warning", why=STILL_OFF)


def test_what_a_full_disk_refused_is_stored_once_there_is_room(call: Call) -> None:
    ada, _, cy = call.gather(3)
    room = fill_disk(cy)
    cy.request("devices", microphone=False).acked()
    newest = replace_invite(ada)
    cy.wait_for("invite")
    failures = int(cy.stats()["diskFailures"])
    wait_until(lambda: int(cy.stats()["diskFailures"]) > failures + 2, "more tries")
    resource.prlimit(cy.run.process.pid, resource.RLIMIT_FSIZE, room)

    def holds_both() -> bool:
        stored = b"".join(file.read_bytes() for file in cy.state_dir.iterdir())
        return newest.encode() in stored and b"microphone off\ncamera on" in stored

    wait_until(holds_both, "the invite and the switch on disk")


def test_a_start_that_fails_switches_nothing_on(call: Call, tmp_path: Path) -> None:
    (ada,) = call.gather(1)
    ada.request("devices", microphone=False).acked()
    leave(ada)
    launch(call, ada, *start_words(call), "--state-dir", ada.state_dir, "--identity", tmp_path)
    assert ada.run.process.wait(PATIENCE_S) == 1

    run(call, ada, *start_words(call))
    of_this_run(ada, "warning", why=STILL_OFF)


def test_a_copy_of_the_database_alone_has_the_switches(call: Call) -> None:
    (ada,) = call.gather(1)
    ada.request("devices", microphone=False).acked()
    leave(ada)
    database = (ada.state_dir / "state.db").read_bytes()
    shutil.rmtree(ada.state_dir)
    ada.state_dir.mkdir()
    (ada.state_dir / "state.db").write_bytes(database)

    call.restart(ada)
    of_this_run(ada, "warning", why=STILL_OFF)


def copy_as_release_3_did(call: Call, peer: Peer, suffix: str = "") -> Path:
    number = int.from_bytes(base64.urlsafe_b64decode(call.invite[4:16])[:8], "little")
    inner = peer.state_dir / f"call-{number:016x}{suffix}"
    inner.mkdir()
    shutil.copy(peer.state_dir / "state.db", inner)
    return inner


def empty_as_release_3_did(peer: Peer) -> None:
    for name in "state.db", "state.call", "switches":
        (peer.state_dir / name).unlink(missing_ok=True)


def test_a_damaged_folder_does_not_fall_back_on_an_older_copy_inside_it(call: Call) -> None:
    (ada,) = call.gather(1)
    leave(ada)
    copy_as_release_3_did(call, ada)
    call.restart(ada)
    ada.chat().acked()
    leave(ada)
    damage(ada.state_dir)

    words = "join", call.invite, "--state-dir", ada.state_dir, "--identity", ada.identity
    assert "damaged" in refusal(call, *words)


def test_of_the_copies_that_an_earlier_release_made_the_longest_goes_on(call: Call) -> None:
    (ada,) = call.gather(1)
    leave(ada)
    copy_as_release_3_did(call, ada)
    call.restart(ada)
    index = ada.chat().acked()["index"]
    ada.request("devices", microphone=False).acked()
    leave(ada)
    newest = copy_as_release_3_did(call, ada, "-2")
    empty_as_release_3_did(ada)

    assert run(call, ada, "join", call.invite)["state_dir"] == str(newest)
    of_this_run(ada, "applied", index=index, kind="chat")
    of_this_run(ada, "warning", why=STILL_OFF)


def test_a_switch_that_is_off_in_the_copy_of_another_call_stays_off(call: Call) -> None:
    (ada,) = call.gather(1)
    ada.request("devices", microphone=False).acked()
    leave(ada)
    copy_as_release_3_did(call, ada)
    empty_as_release_3_did(ada)
    assert run(call, ada, *start_words(call), "--name", ada.name)["invite"] != call.invite
    leave(ada)

    run(call, ada, "join", call.invite)
    of_this_run(ada, "warning", why=STILL_OFF)


def test_two_calls_of_one_folder_keep_their_own_switches(call: Call) -> None:
    (ada,) = call.gather(1)
    leave(ada)
    copy_as_release_3_did(call, ada)
    empty_as_release_3_did(ada)
    (ada.state_dir / "call-notes").mkdir()
    outer = call.network.spawn(
        [call.program, *start_words(call), "--json", "--name", "ada", "--listen", "127.0.0.1:0"]
        + ["--state-dir", ada.state_dir, "--identity", ada.identity],
        subprocess.PIPE, subprocess.PIPE)
    assert outer.stdin and outer.stdout and b"ready" in outer.stdout.readline()
    run(call, ada, "join", call.invite)
    ada.request("devices", microphone=False).acked()
    outer.stdin.write(b'{"do":"devices","request":1,"camera":false}\n')
    outer.stdin.flush()
    assert any(b"acked" in line for line in outer.stdout)
    leave(ada)

    run(call, ada, "join", call.invite)
    of_this_run(ada, "warning", why=STILL_OFF)
    assert not list((ada.state_dir / "call-notes").iterdir())


def test_a_disk_without_hard_links(
    call: Call, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    preload(monkeypatch, tmp_path, NO_HARD_LINKS)
    (ada,) = call.gather(1)
    ada.chat().acked()
    assert [file.name for file in tmp_path.glob("ada.key*")] == ["ada.key"]


def test_a_kicked_peer_does_not_wait_for_a_hung_disk(
    call: Call, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    ada, *_ = call.gather(3)
    hang = tmp_path / "hang"
    preload(monkeypatch, tmp_path, HANGING_SYNC, HANG_WHILE=hang)
    slow = call.add("slow")
    call.settle()
    hang.touch()
    ada.request("kick", target=slow.name).acked()

    assert slow.run.process.wait(PATIENCE_S) == 3
    assert "slow disk" in slow.log.read_text()

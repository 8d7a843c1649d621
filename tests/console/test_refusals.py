"""Whatever keeps the program from starting gets one message that names the cause."""

import shutil
import subprocess
from pathlib import Path

import pytest

from harness import PROGRAM, ROOT, Call
from harness.clock import PATIENCE_S

FAILED, USAGE = 1, 2


def assert_refused(folder: Path, words: list[object], code: int, cause: str) -> None:
    done = subprocess.run(
        [PROGRAM, *map(str, words)],
        env={"XDG_STATE_HOME": str(folder / "default")},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )
    assert (done.returncode, cause in done.stderr) == (code, True), done.stderr


@pytest.mark.parametrize(
    "options, code, cause",
    [
        (["--nmae", "ada"], USAGE, "--nmae"),
        (["--name", ""], USAGE, "--name: it is empty"),
        (["--name", "--json"], USAGE, "--name: it has no value"),
        (["--state-dir", "--name=ada"], USAGE, "--state-dir: it has no value"),
        (["--listen", "7000"], USAGE, "--listen: '7000' is not an address"),
        (["--uplink-kbps", "-5"], USAGE, "--uplink-kbps: '-5' is not a whole number"),
        (["--max-children", "1e3"], USAGE, "--max-children: '1e3' is not a whole number"),
        (["--name", "x" * 97], FAILED, "longer than 96 bytes"),
        (["--name", "\x1b[2J"], FAILED, "control character"),
        (["--video-out", "127.0.0.1:0"], FAILED, "port 0"),
        (["--state-dir", "/dev/null/state"], FAILED, "Not a directory"),
    ],
)
def test_a_bad_option(call: Call, options: list[str], code: int, cause: str) -> None:
    start = ["start", "--rendezvous", call.rendezvous.address]
    assert_refused(call.folder, [*start, *options], code, cause)
    assert not (call.folder / "default").exists()


def test_a_bad_command_rendezvous_or_invite(call: Call) -> None:
    call.gather(1)
    assert_refused(call.folder, ["strat"], USAGE, "strat")
    assert_refused(call.folder, ["start"], USAGE, "--rendezvous is required")
    assert_refused(call.folder, ["start", "--rendezvous", "localhost"], USAGE, "no port")
    assert_refused(call.folder, ["start", "--rendezvous", "0.0.0.0:7"], FAILED, "others can reach")
    assert_refused(call.folder, ["join", call.invite[:-3]], FAILED, "cut short or mistyped")
    assert not (call.folder / "default").exists()


def test_a_piece_of_an_invite_that_begins_with_a_dash_is_no_option(call: Call) -> None:
    call.gather(1)
    pieces: list[object] = ["join", call.invite[:3], call.invite[3:], "--listen", "127.0.0.1:0"]
    assert_refused(call.folder, [*pieces, "--name", "ada"], FAILED, "taken")  # by the host
    assert_refused(call.folder, [*pieces, "--Name", "bo"], USAGE, "--Name")
    for start in "-h", "--":
        assert_refused(call.folder, ["join", start + call.invite[4:]], FAILED, "not an invite")


def test_a_word_that_is_no_part_of_the_invite_is_named(call: Call) -> None:
    call.gather(1)
    for words, stray in [
        ([call.invite, "--name", "Ada", "Lovelace"], "Lovelace"),
        (["--name", "Kaiser", "Wilhelm", call.invite[:3], call.invite[3:]], "Wilhelm"),
        (["--name", "Taro", "山田", call.invite], "山田"),  # an invite's parser skips such text
    ]:
        join: list[object] = ["join", "--listen", "127.0.0.1:0", *words]
        assert_refused(call.folder, join, USAGE, f"'{stray}' is no part of the invite")


def test_a_swarms_numbers_are_decimal(tmp_path: Path) -> None:
    machines = tmp_path / "machines"
    machines.write_text("".join(f"127.0.0.1:{7000 + index}\n" for index in range(9)))
    swarm: list[object] = ["swarm", ROOT / "scenarios" / "handoff.toml", "--machines", machines]
    past_the_list = ["--index", "010", "--start", "1"]  # as octal, it would be the last machine
    assert_refused(tmp_path, [*swarm, *past_the_list], USAGE, "machines are 0 to 8")
    for option, value in (("--seed", "-1"), ("--threads", "0x2")):
        assert_refused(tmp_path, [*swarm, "--describe", option, value], USAGE, "not a whole number")


def test_a_port_in_use(call: Call) -> None:
    call.gather(2)  # a host needs no rendezvous, so only a guest proves that it has its port
    taken = call.rendezvous.address
    cause = f"{taken}: Address already in use"
    assert_refused(call.folder, ["rendezvous", "--listen", taken], FAILED, cause)
    for option in ("--listen", "--audio-in", "--video-in"):
        assert_refused(call.folder, ["join", call.invite, option, taken], FAILED, cause)


def test_a_name_that_is_taken(call: Call) -> None:
    call.gather(1)
    join: list[object] = ["join", call.invite, "--listen", "127.0.0.1:0", "--name", "ada"]
    assert_refused(call.folder, join, FAILED, "the name is taken")


def test_a_state_folder_that_cannot_be_used(call: Call) -> None:
    (ada,) = call.gather(1)
    ada.chat().acked()
    join: list[object] = ["join", call.invite, "--state-dir", ada.state_dir]
    assert_refused(call.folder, join, FAILED, "in use by another process. Each member needs")
    ada.stop()
    ada.run.process.wait()

    assert_refused(call.folder, join, FAILED, "needs the identity that made it")
    (call.folder / "other").mkdir()
    with Call(call.folder / "other", call.network) as other:
        (stranger,) = other.gather(1)
        assert_refused(call.folder, [*join, "--identity", stranger.identity], FAILED, "another id")
        assert_refused(call.folder, ["join", other.invite, *join[2:]], FAILED, "another call")

    shutil.copy(ada.identity, ada.state_dir / "state.db")
    assert_refused(call.folder, join, FAILED, "damaged")

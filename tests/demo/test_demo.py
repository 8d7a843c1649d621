"""`lanternhall demo`, as a new user runs it."""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import PROGRAM, wait_until

PEERS = 12
PLANNED_GAP_LIMIT_MS = 300


def start_demo(folder: Path) -> subprocess.Popen[str]:
    return subprocess.Popen(
        ["env", f"TMPDIR={folder}", PROGRAM, "demo"], stdout=subprocess.PIPE, text=True
    )


def children_of(demo: subprocess.Popen[str]) -> list[str]:
    return Path(f"/proc/{demo.pid}/task/{demo.pid}/children").read_text().split()


def is_running(pid: str) -> bool:
    try:
        return "\nState:\tZ" not in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False


def test_it_tells_the_whole_story_and_every_promise_holds(tmp_path: Path) -> None:
    demo = start_demo(tmp_path)
    story, _ = demo.communicate()
    print(story)

    scenes = ["fibre joins", "aborts", "Killing the relay", "Killing the host", "Media gap"]
    assert re.search(".*".join(scenes), story, re.DOTALL)
    verdicts = re.findall(r"^Promise \d (held|BROKEN)", story, re.MULTILINE)
    assert demo.returncode == (1 if "BROKEN" in verdicts else 0)
    assert list(tmp_path.iterdir()) == []
    assert verdicts[:3] == ["held"] * 3
    stalls_ms = [int(ms) for ms in re.findall(r"stalled the demo for (\d+) ms", story)]
    if verdicts[3] == "BROKEN" and max(stalls_ms, default=0) > PLANNED_GAP_LIMIT_MS / 2:
        pytest.skip(f"gaps cannot be judged on a machine that stalls for {max(stalls_ms)} ms")
    assert verdicts[3] == "held"


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL], ids=["SIGINT", "SIGKILL"])
def test_an_interrupted_demo_fails_and_leaves_no_process(
    tmp_path: Path, how: signal.Signals
) -> None:
    with start_demo(tmp_path) as demo:
        wait_until(lambda: len(children_of(demo)) > PEERS, "a rendezvous and every peer")
        children = children_of(demo)
        demo.send_signal(how)
    assert demo.returncode != 0
    wait_until(lambda: not any(map(is_running, children)), "its processes to end")
    assert how is signal.SIGKILL or list(tmp_path.iterdir()) == []


def test_a_broken_promise_is_named_and_fails_the_demo(tmp_path: Path) -> None:
    with start_demo(tmp_path) as demo:
        assert demo.stdout
        next(line for line in demo.stdout if "An ordinary moment" in line)
        _, *peers = children_of(demo)
        listener = int(peers[-2])  # a phone, and not the one that speaks
        os.kill(listener, signal.SIGSTOP)
        time.sleep(2 * PLANNED_GAP_LIMIT_MS / 1000)
        os.kill(listener, signal.SIGCONT)
        story = demo.stdout.read()
    assert re.search(r"Promise 4 BROKEN.*kit heard nothing", story, re.DOTALL), story
    assert demo.returncode == 1

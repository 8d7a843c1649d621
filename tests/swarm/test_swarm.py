"""`lanternhall swarm` on one machine, and on several that are each a process on loopback."""

import contextlib
import json
import math
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from bench import fleet_verdict as verdict
from bench.fleet import read_machines
from harness import PROGRAM, ROOT, Loopback, wait_until
from harness.programs import is_sanitized

WARM_UP_S = 5
LAUNCH_S = 5
MACHINES = 5
SCENARIO = f"""
name = "small"
seed = 5
warm_up_s = {WARM_UP_S}
duration_s = 8
regions = [{", ".join(f'{{name = "r{n}", weight = 1}}' for n in range(MACHINES))}]

[[links]]
name = "cable"
weight = 1
up_kbps = 15000
down_kbps = 50000
delay_ms = 8
loss = 0.01
nat = "cone"

[[calls]]
name = "calls"
count = 3
size = 7
home_share = 0.2
video_kbps = 100
fps = 10
chat_per_min = 120
orders_per_min = 0
"""
HOST_RESTARTS = """
[[events]]
label = "host"
at_s = 1
do = "kill"
who = "host"
restart_after_s = 1
disk = "old"
"""
SERVER_LOSES_ITS_DISK = """
[[events]]
at_s = 0
do = "rendezvous_down"
servers = 1
for_s = 0.5
disk = "empty"
"""
LONGER = SCENARIO.replace("duration_s = 8", "duration_s = 14").replace("count = 3", "count = 4")
NOT_SIMULATED: Any = {"events": {}}
EVERYONE_MOVES = """
[[events]]
at_s = 1
do = "move"
count = 6
"""
HOMES = SCENARIO.replace("loss = 0.01", "household = [1, 3]\nburst_kb = 64\nmtu = 1400")
# `tiles_seen` over three calls varies by 14% from run to run, too much to compare within 20%.
EVERYONE_UPLOADS = HOMES.replace("count = 3", "count = 24") + """cameras = 4
pins = 1

[[events]]
label = "upload"
at_s = 1
do = "bulk"
who = "all"
direction = "up"
for_s = 5
"""


def run(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [str(word) for word in (PROGRAM, *arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def report_of(folder: Path, *arguments: object) -> Any:
    done = run(*arguments, "--report", folder / "report.json")
    print(done.stdout, done.stderr)
    assert done.returncode == 0
    return json.loads((folder / "report.json").read_text())


class Fleet:
    def __init__(self, folder: Path, network: Loopback) -> None:
        self.folder = folder
        self.scenario = folder / "small.toml"
        self.scenario.write_text(SCENARIO)
        self.list = folder / "machines.txt"
        # Above the ports of the players in other tests, which listen at every address.
        self.list.write_text("".join(f"{network.add_host().ip}:31000\n" for _ in range(MACHINES)))
        self.start = time.time() + LAUNCH_S
        self.threads = 2
        self.processes: dict[int, subprocess.Popen[str]] = {}

    def launch(self, index: int, *options: object) -> None:
        command = [PROGRAM, "swarm", self.scenario, "--machines", self.list, "--index", index,
                   "--start", self.start, "--threads", self.threads, "--state-dir", self.folder,
                   "--partial", self.folder / f"{index}.part", *options]
        self.processes[index] = subprocess.Popen(
            list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)

    def launch_all(self, *options: object) -> None:
        for index in range(MACHINES):
            self.launch(index, *options)

    def play_in_turns(self, turns: int) -> None:
        for turn in range(turns):
            self.start = time.time() + LAUNCH_S
            self.launch_all("--shard", f"{turn}/{turns}")
            self.wait()
            for index in range(MACHINES):
                (self.folder / f"{index}.part").rename(self.folder / f"{turn}-{index}.part")

    def wait_until(self, measured_s: float) -> None:
        time.sleep(max(0, self.start + WARM_UP_S + measured_s - time.time()))

    def kill(self, index: int) -> None:
        self.processes[index].kill()
        self.processes.pop(index).communicate()

    def wait(self) -> None:
        for process in self.processes.values():
            if process.returncode is None:
                print(process.communicate(timeout=90)[1])

    def merge(self) -> Any:
        self.wait()
        parts = sorted(self.folder.glob("*.part"))
        assert all(part.stat().st_size < 50_000 for part in parts)
        return report_of(self.folder, "merge", *parts)


@pytest.fixture
def fleet(tmp_path: Path) -> Iterator[Fleet]:
    with Loopback() as network:
        made = Fleet(tmp_path, network)
        yield made
        for process in made.processes.values():
            process.kill()
            process.wait()


def assert_host_loss_as_simulated(report: Any, fleet: Fleet) -> None:
    simulated = report_of(fleet.folder, "sim", fleet.scenario)
    assert report["mode"] == "swarm"
    assert (report["calls"], report["peers"]) == (simulated["calls"], simulated["peers"]) == (3, 21)
    host = report["events"]["host"]
    assert (host["victims"], host["affected"]) == (3, 18)
    assert 100 < host["gap_ms"]["p50"] and host["gap_ms"]["max"] < 6000
    assert report["join_ms"]["n"] >= 3
    assert report["checked"]["events_acked"] > 20
    assert report["media_delay_ms"]["p50"] > 16  # the two access links' delay


def test_housemates_downloads_and_cameras_across_machines_are_as_simulated(fleet: Fleet) -> None:
    # All 24 calls at once take ten cores under the sanitizers, and then fall behind real time.
    cores_needed = 10 if is_sanitized() else 2
    turns = math.ceil(cores_needed / min(2, len(os.sched_getaffinity(0)) / 2))
    fleet.threads = 8
    fleet.scenario.write_text(EVERYONE_UPLOADS)
    fleet.play_in_turns(turns)
    report = fleet.merge()
    assert (report["calls"], report["peers"]) == (24, 168)
    simulated = report_of(fleet.folder, "sim", fleet.scenario)
    for key in "talker_kbps", "tiles_seen":
        assert report[key] == pytest.approx(simulated[key], rel=0.2)
    share = report["events"]["upload"]["bulk_share"]
    assert share == pytest.approx(simulated["events"]["upload"]["bulk_share"], rel=0.2)
    assert 0.5 < share <= 1


def test_tiles_go_on_while_everyone_uploads(tmp_path: Path) -> None:
    scenario = tmp_path / "uploads.toml"
    scenario.write_text(EVERYONE_UPLOADS)
    assert report_of(tmp_path, "sim", scenario)["tiles_seen"] > 0.8


def test_shards_on_one_machine_merge_into_the_whole_run(fleet: Fleet) -> None:
    fleet.scenario.write_text(SCENARIO + HOST_RESTARTS)
    for shard in range(2):
        command = [PROGRAM, "swarm", fleet.scenario, "--shard", f"{shard}/2", "--threads", 1,
                   "--state-dir", fleet.folder, "--partial", fleet.folder / f"{shard}.part"]
        fleet.processes[shard] = subprocess.Popen(list(map(str, command)), text=True)
    assert_host_loss_as_simulated(fleet.merge(), fleet)


def test_one_machine_plays_what_the_simulator_does(fleet: Fleet) -> None:
    fleet.scenario.write_text(SCENARIO + HOST_RESTARTS)
    state = fleet.folder / "state"
    report = report_of(fleet.folder, "swarm", fleet.scenario, "--threads", 2, "--state-dir", state)
    assert_host_loss_as_simulated(report, fleet)
    assert report["machines"]["udp_datagrams_s"] > 1000
    assert not list(state.iterdir())


def test_several_machines_count_each_call_and_peer_once(fleet: Fleet) -> None:
    fleet.scenario.write_text(SCENARIO + HOST_RESTARTS)
    fleet.launch_all()
    report = fleet.merge()
    assert_host_loss_as_simulated(report, fleet)
    assert report["machines"]["lost"] == []


def test_survivors_give_their_verdict_when_a_machine_is_killed(fleet: Fleet) -> None:
    # With most members speaking, some of the dead are sure to be missed.
    fleet.scenario.write_text(SCENARIO + "speakers = 5")
    first = run("swarm", fleet.scenario, "--machines", fleet.list, "--describe").stdout.split()
    fleet.launch_all()
    fleet.wait_until(1)
    fleet.kill(0)
    report = fleet.merge()
    assert (report["calls"], report["machines"]["lost"]) == (3, [0])
    outside = report["events"]["outside"]
    assert outside["victims"] == int(first[3]) > 0
    assert outside["gap_ms"]["n"] > 0 and outside["gap_ms"]["max"] < 6000


def test_a_restarted_machines_peers_rejoin_from_their_disks(fleet: Fleet) -> None:
    fleet.launch_all()
    fleet.wait_until(1)
    fleet.kill(1)
    assert list(fleet.folder.glob("lanternhall-swarm-*-1/*/state.db"))
    fleet.wait_until(3)
    fleet.launch(1)
    report = fleet.merge()
    assert (report["calls"], report["machines"]["began_late"]) == (3, [1])
    assert report_of(fleet.folder, "merge", fleet.folder / "1.part")["join_ms"]["n"] > 0


def test_a_machine_that_was_down_at_the_start_still_founds_its_calls(fleet: Fleet) -> None:
    fleet.launch_all()
    fleet.wait_until(-WARM_UP_S - 1)
    for index in range(MACHINES):
        fleet.kill(index)
    fleet.wait_until(-WARM_UP_S + 0.5)
    fleet.launch_all()
    report = fleet.merge()
    assert (report["calls"], report["peers"]) == (3, 21)
    assert report["checked"]["events_acked"] > 20


def launch_whole(fleet: Fleet, *machines: int) -> None:
    """One call crosses the first two machines, and each of the others has a call and a server."""
    for index in machines:
        fleet.launch(index, "--crossing-machines", 2, "--crossing-share", 0.25,
                     "--calls", fleet.folder / f"{index}.calls")


def records(fleet: Fleet) -> list[Any]:
    fleet.wait()
    return [json.loads(file.read_text()) for file in sorted(fleet.folder.glob("*.calls"))]


def test_a_whole_call_that_comes_back_without_its_events_fails_the_run(fleet: Fleet) -> None:
    fleet.scenario.write_text(LONGER)
    launch_whole(fleet, *range(MACHINES))
    fleet.wait_until(1)
    for index in 2, 3, 4:
        fleet.kill(index)
    for folder in fleet.folder.glob("lanternhall-swarm-*-[234]/*/"):
        shutil.rmtree(folder, ignore_errors=True)
    fleet.wait_until(2)
    launch_whole(fleet, 2, 3, 4)
    found = verdict.misses(records(fleet), NOT_SIMULATED, verdict.Terms(timed_share=0))
    assert any(miss.startswith("acked_lost in ") for miss in found), found


def test_the_calls_of_a_machine_that_never_comes_back_are_missed(fleet: Fleet) -> None:
    fleet.scenario.write_text(LONGER)
    launch_whole(fleet, *range(MACHINES))
    fleet.wait_until(1)
    fleet.kill(2)
    found = verdict.misses(records(fleet), NOT_SIMULATED, verdict.Terms(timed_share=0))
    assert "1 of 4 calls have no whole record" in found


@pytest.mark.cores(2)
def test_one_command_plays_two_shards_through_power_cuts_and_keeps_every_call(
        tmp_path: Path) -> None:
    (tmp_path / "small.toml").write_text(LONGER.replace("count = 4", "count = 8"))
    (tmp_path / "dist").mkdir()
    (tmp_path / "dist" / "lanternhall").symlink_to(PROGRAM)
    with Loopback() as network:
        hosts = tmp_path / "hosts.txt"
        hosts.write_text("".join(f"{network.add_host().ip}:31000\n" for _ in range(12)))
        command = [sys.executable, "-m", "bench.fleet", "--scenario", tmp_path / "small.toml",
                   "--hosts", hosts, "--shell", f"env -C {tmp_path} sh -c", "--dist",
                   tmp_path / "dist", "--results", tmp_path / "results", "--launch-s", 6,
                   "--cut", 2, 7, "--cut-at-s", WARM_UP_S + 1, "--", "--shards", 2, "--threads", 2,
                   "--dedicated-servers", "--crossing-machines", 2, "--crossing-share", 0.5]
        subprocess.run(list(map(str, command)), cwd=ROOT, timeout=150,
                       env=os.environ | {"PYTHONPATH": str(ROOT / "tools")})
    machines = read_machines(tmp_path / "results")
    calls = verdict.gather(machines).values()
    assert sorted(call.machines for call in calls) == sorted([[0, 1], [2], [6, 7], [8]] * 2)
    assert verdict.misses(machines, NOT_SIMULATED, verdict.Terms(0, 0.5, power_cuts=True)) == []
    for record in machines[2]["calls"]:
        assert record["log_after_restart"] > record["log_before_restart"] > 7


def servers_of(process: subprocess.Popen[str]) -> set[str]:
    children = set()
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if b"PPid:\t%d\n" % process.pid in Path("/proc", pid, "status").read_bytes():
                children.add(pid)
    return children


def test_all_calls_share_three_real_servers_and_an_outage_kills_one(fleet: Fleet) -> None:
    fleet.scenario.write_text(SCENARIO + SERVER_LOSES_ITS_DISK)
    command = [PROGRAM, "swarm", fleet.scenario, "--threads", 1, "--state-dir", fleet.folder,
               "--report", fleet.folder / "report.json"]
    process = fleet.processes[0] = subprocess.Popen(list(map(str, command)), text=True)
    servers: set[str] = set()
    disks: set[Path] = set()
    while process.poll() is None:
        with contextlib.suppress(OSError):
            # LeakSanitizer has a child of its own as the program ends.
            servers |= {child for child in servers_of(process)
                        if b"\0rendezvous\0" in Path("/proc", child, "cmdline").read_bytes()}
            disks |= set(fleet.folder.glob("*/server-?/keeper.db"))
        time.sleep(0.1)
    assert (len(servers), len(disks)) == (4, 3)
    assert not any(Path("/proc", server).exists() for server in servers)
    report = json.loads((fleet.folder / "report.json").read_text())
    assert report["checked"]["events_acked"] > 0 == report["violations"]["acked_lost"]


def test_servers_that_hang_on_a_living_machine_excuse_nothing(fleet: Fleet) -> None:
    fleet.scenario.write_text(SCENARIO.replace("duration_s = 8", "duration_s = 16") + HOST_RESTARTS
                              .replace("at_s = 1", "at_s = 7"))
    command = [PROGRAM, "swarm", fleet.scenario, "--threads", 1, "--state-dir", fleet.folder]
    process = fleet.processes[0] = subprocess.Popen(
        list(map(str, command)), stdout=subprocess.PIPE, text=True)
    wait_until(lambda: len(servers_of(process)) == 3, "the servers to start")
    time.sleep(WARM_UP_S)
    servers = [int(server) for server in servers_of(process)]
    for fate, for_s in ((signal.SIGSTOP, 16), (signal.SIGCONT, 0)):
        for server in servers:
            with contextlib.suppress(ProcessLookupError):
                os.kill(server, fate)
        time.sleep(for_s)
    assert "VIOLATION orphaned" in process.communicate(timeout=90)[0]


def test_a_disk_that_fills_is_named_and_gives_no_verdict(fleet: Fleet) -> None:
    command = [PROGRAM, "swarm", fleet.scenario, "--threads", 1, "--state-dir", fleet.folder]
    process = fleet.processes[0] = subprocess.Popen(
        list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
        restore_signals=False)  # so SIGXFSZ stays ignored, as in Python
    time.sleep(WARM_UP_S + 2)
    resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, 0))
    said, complaint = process.communicate(timeout=90)
    assert (process.returncode, said) == (1, "") and "--state-dir" in complaint


def test_a_machine_that_stands_still_says_that_it_fell_behind(fleet: Fleet) -> None:
    fleet.launch_all()
    fleet.wait_until(1)
    fleet.processes[2].send_signal(signal.SIGSTOP)
    fleet.wait_until(8)
    fleet.processes[2].send_signal(signal.SIGCONT)
    report = fleet.merge()
    assert 2 in report["machines"]["fell_behind"]
    assert report["machines"]["worst_lag_ms"] > 6000
    assert report["machines"]["worst_disk_wait_ms"] > 0
    assert report["events"]["outside"]["victims"] > 0


def test_a_move_that_is_ordered_while_its_machine_stands_still_gets_its_whole_lease(
        fleet: Fleet) -> None:
    fleet.scenario.write_text(SCENARIO + EVERYONE_MOVES)
    command = [PROGRAM, "swarm", fleet.scenario, "--threads", 1, "--start", fleet.start,
               "--state-dir", fleet.folder, "--report", fleet.folder / "report.json"]
    process = fleet.processes[0] = subprocess.Popen(list(map(str, command)), text=True)
    # For longer than a move's lease, but not so long that the members give each other up.
    for fate, at_s in (signal.SIGSTOP, 0.8), (signal.SIGCONT, 2.7):
        fleet.wait_until(at_s)
        process.send_signal(fate)
    fleet.wait()
    report = json.loads((fleet.folder / "report.json").read_text())
    assert report["machines"]["worst_lag_ms"] > 1000
    assert report["violations"]["revived"] == 0


def test_machines_that_were_given_different_runs_say_so(fleet: Fleet) -> None:
    fleet.start += 60
    fleet.launch(0, "--scale", 4)
    fleet.launch(1, "--scale", 5)
    for process in fleet.processes.values():
        assert "was given another scenario, --scale" in process.communicate(timeout=30)[1]


def test_machines_with_an_edited_scenario_say_so(fleet: Fleet) -> None:
    fleet.start += 60
    fleet.launch(0, "--scale", 4)  # enough for these two to share a call
    fleet.scenario = fleet.folder / "edited.toml"
    fleet.scenario.write_text(SCENARIO.replace("loss = 0.01", "loss = 0.1"))
    fleet.launch(1, "--scale", 4)
    for process in fleet.processes.values():
        assert "was given another scenario" in process.communicate(timeout=30)[1]


def test_a_machine_that_misses_the_start_says_so_at_once(fleet: Fleet) -> None:
    fleet.start -= 6
    fleet.launch(0)
    assert "before this machine was ready" in fleet.processes[0].communicate(timeout=30)[1]


def test_an_interrupted_run_leaves_no_state(fleet: Fleet) -> None:
    fleet.launch(0)
    while not list(fleet.folder.glob("lanternhall-swarm-*")):
        assert fleet.processes[0].poll() is None
        time.sleep(0.05)
    fleet.processes[0].terminate()
    assert "interrupted" in fleet.processes[0].communicate(timeout=30)[1]
    assert not list(fleet.folder.glob("lanternhall-swarm-*"))


def test_a_list_saved_by_notepad_reads_the_same(fleet: Fleet) -> None:
    describe = ("swarm", fleet.scenario, "--machines", fleet.list, "--describe")
    clean = run(*describe).stdout
    lines = "".join(f" {line}\t# a machine\r\n\r\n" for line in fleet.list.read_text().split())
    fleet.list.write_bytes(f"\ufeff{lines.strip()}".encode())
    assert len(clean.splitlines()) == MACHINES and run(*describe).stdout == clean


@pytest.mark.parametrize("machines, options, message", [
    ("", ["--describe"], "lists no machine"),
    ("127.0.0.1:9000\n127.0.0.1:9000", ["--describe"], ":2: 127.0.0.1:9000 is listed twice"),
    ("127.0.0.1", ["--describe"], "machines.txt:1: "),
    ("127.0.0.1:9000", ["--index", 0], "--start"),
    ("127.0.0.1:9000", ["--index", 1, "--start", 5], "machines are 0 to 0"),
    ("127.0.0.1:9000", ["--index", 0, "--start", 5], "already over"),
])
def test_a_run_that_cannot_work_is_refused(
        fleet: Fleet, machines: str, options: list[object], message: str) -> None:
    fleet.list.write_text(machines)
    done = run("swarm", fleet.scenario, "--machines", fleet.list, *options)
    assert done.returncode != 0 and message in done.stderr


def test_a_machine_needs_no_more_open_files_than_it_asks_for(tmp_path: Path) -> None:
    scenario = tmp_path / "many.toml"
    idle = SCENARIO.replace("video_kbps = 100", "video_kbps = 0").replace("size = 7", "size = 2")
    scenario.write_text(idle.replace("count = 3", "count = 100"))

    def with_files(limit: int) -> subprocess.CompletedProcess[str]:
        command = ["prlimit", f"--nofile={limit}", str(PROGRAM), "swarm", str(scenario)]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    asked = re.search(r"need (\d+) open files", with_files(100).stderr)
    assert asked
    done = with_files(int(asked[1]))
    assert done.stdout and "Too many open files" not in done.stderr

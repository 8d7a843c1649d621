"""Starts a swarm on a list of machines, cuts the power of some, and gathers what they leave."""

import argparse
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import PROGRAM, ROOT, Loopback

# Ten machines on loopback: four share calls, three keep calls whole, and three are the servers.
LOOPBACK_MACHINES = 10
LOOPBACK_WORDS = ["--scale", "0.005", "--threads", "1", "--dedicated-servers",
                  "--crossing-machines", "4"]
LOOPBACK_CUTS = [1, 5]
# Of the scenario's clock. In full-size.toml the last of its own faults has ended by then.
POWER_CUT_AT_S = 146
POWER_OFF_FOR_S = 5
REBOOT_TRIES = 60


def declare(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hosts", type=Path, help="a file with one HOST:PORT for each machine")
    parser.add_argument("--dist", type=Path, default=ROOT / "dist", help="what `make dist` left")
    parser.add_argument("--shell", default="ssh {host}",
                        help="runs its last argument on a host, in the folder that is to be used")
    parser.add_argument("--launch-s", type=float, help="for the machines to get ready; 60 on hosts")
    parser.add_argument("--cut", type=int, nargs="*", help="the machines that lose power")
    parser.add_argument("--cut-at-s", type=float, default=POWER_CUT_AT_S,
                        help="when, from the first join")
    parser.add_argument("--cut-command", help="resets {host}, as its management card does. "
                        "Without it the machine's programs are killed, which spares the page cache")
    parser.add_argument("words", nargs="*", help=argparse.SUPPRESS)


@dataclass
class Machine:
    index: int
    host: str
    shell: list[str]

    def run(self, command: str, given: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        return subprocess.run([*self.shell, command], input=given, stdout=subprocess.PIPE)

    def start(self, folder: str, words: list[str]) -> subprocess.Popen[bytes]:
        command = shlex.join(["./fleet-machine", "./lanternhall", str(self.index), "results",
                              "scenario.toml", "--machines", "machines.txt", "--state-dir", ".",
                              *words])
        leader = shlex.quote(f"echo $$ >group && exec {command}")
        return subprocess.Popen([*self.shell, f"cd {folder} && setsid --wait sh -c {leader}"],
                                stdin=subprocess.DEVNULL)


def pack(options: argparse.Namespace, listed: str) -> bytes:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        if options.hosts:
            shutil.copytree(options.dist, folder, dirs_exist_ok=True)
        else:
            (folder / "lanternhall").symlink_to(Path(PROGRAM).resolve())
        shutil.copy(ROOT / "tools" / "fleet-machine", folder)
        shutil.copy(options.scenario, folder / "scenario.toml")
        (folder / "machines.txt").write_text(listed)
        return subprocess.check_output(["tar", "cz", "-C", folder, "."])


def play_on(options: argparse.Namespace, listed: str, shell: str, results: Path) -> None:
    entries = filter(None, (line.partition("#")[0].strip() for line in listed.splitlines()))
    hosts = [entry.rpartition(":")[0].strip("[]") for entry in entries]
    machines = [Machine(index, host, shlex.split(shell.replace("{host}", host)))
                for index, host in enumerate(hosts)]
    if any(not 0 <= index < len(machines) for index in options.cut):
        sys.exit(f"--cut: the list's machines are 0 to {len(machines) - 1}")
    bundle = pack(options, listed)
    name = f"lanternhall-fleet-{time.time():.0f}"

    def folder(machine: Machine) -> str:
        return f"{name}-{machine.index}"

    def prepare(machine: Machine) -> None:
        command = f"mkdir {folder(machine)} && tar xz -C {folder(machine)} && sync -f ."
        if machine.run(command, bundle).returncode != 0:
            sys.exit(f"the program could not be copied to {machine.host}")

    def play_part(machine: Machine) -> None:
        process = machine.start(folder(machine), words)
        if machine.index in options.cut:
            time.sleep(max(0, start + options.cut_at_s - time.time()))
            if options.cut_command:
                subprocess.run(shlex.split(options.cut_command.replace("{host}", machine.host)))
            else:
                machine.run(f"kill -KILL -$(cat {folder(machine)}/group)")
            process.kill()
            process.wait()
            time.sleep(POWER_OFF_FOR_S)
            for _ in range(REBOOT_TRIES):
                if machine.run("true").returncode == 0:
                    break
                time.sleep(1)
            process = machine.start(folder(machine), words)
        process.wait()
        left = machine.run(f"tar c -C {folder(machine)}/results . && rm -r {folder(machine)}")
        subprocess.run(["tar", "x", "-C", results], input=left.stdout)

    results.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(len(machines)) as pool:
        list(pool.map(prepare, machines))
        start = time.time() + options.launch_s
        words = [*options.words, "--start", f"{start:.0f}"]
        list(pool.map(play_part, machines))


def play(options: argparse.Namespace, results: Path) -> None:
    if any(results.rglob("*.part")):
        sys.exit(f"{results} already holds a run's results")
    if options.hosts:
        options.cut = options.cut or []
        options.launch_s = options.launch_s or 60
        return play_on(options, options.hosts.read_text("utf-8-sig"), options.shell, results)
    options.words = options.words or LOOPBACK_WORDS
    options.cut = LOOPBACK_CUTS if options.cut is None else options.cut
    options.launch_s = options.launch_s or 10
    with Loopback() as network, tempfile.TemporaryDirectory() as folder:
        listed = "".join(f"{network.add_host().ip}:31000\n" for _ in range(LOOPBACK_MACHINES))
        play_on(options, listed, f"env -C {shlex.quote(folder)} sh -c", results)

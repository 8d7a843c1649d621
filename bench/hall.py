"""One large call of real browsers, each on a machine of its own, whose host is killed many times.

With --hosts it plays on those machines, over ssh. The first runs the server, and each other needs
Chromium and Python 3.11. With --results it only judges what a run left. Otherwise a few browsers
share this machine, in a network namespace with 10% loss and round trips of 40 ms.
"""

import argparse
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BUILD, ROOT, ImpairedNetwork
from harness.meet import small_camera
from harness.tabs import LAN_ADDRESS, PAGE, with_lan

from .browser_rig import speech
from .hall_part import CAMERA, SPEECH
from .hall_plan import Plan
from .hall_verdict import judge
from .trials import ROUND_TRIP_MS

LAUNCH_S = 40
# Runs a shell command for the machine of that number, with that input, and returns its output.
Shell = Callable[[int, str, bytes], bytes]


def make_media(folder: Path) -> None:
    """The speech has a room's noise, since a page sends no packet while its input is silent."""
    folder.mkdir()
    small_camera(folder, CAMERA)
    clean = speech(folder / "clean.wav")
    subprocess.run(["ffmpeg", "-v", "error", "-i", clean, "-f", "lavfi", "-i",
                    "anoisesrc=color=pink:amplitude=0.02", "-filter_complex",
                    "amix=duration=first:normalize=0", folder / SPEECH], check=True)
    clean.unlink()


def pack(folder: Path) -> None:
    """All that a machine needs to play its part, laid out as in a checkout."""
    scripts = shutil.ignore_patterns("__pycache__", "*.cpp", "*.h")
    for part in "bench", "tools/harness":
        shutil.copytree(ROOT / part, folder / part, ignore=scripts)
    shutil.copytree(PAGE, folder / PAGE.relative_to(ROOT))
    subprocess.run([ROOT / "tools" / "bundle", BUILD / "lanternhall", folder / "build"], check=True,
                   stdout=subprocess.DEVNULL)
    make_media(folder / "media")


def play(options: argparse.Namespace, hosts: list[str], shell: Shell, results: Path) -> None:
    with tempfile.TemporaryDirectory() as packed:
        pack(Path(packed))
        Path(packed, "machines.txt").write_text("\n".join(hosts))
        bundle = subprocess.check_output(["tar", "c", "-C", packed, "."])
    name = f"lanternhall-hall-{time.time():.0f}"

    def prepare(index: int) -> None:
        shell(index, f"mkdir {name}-{index} && tar x -C {name}-{index}", bundle)

    def play_part(index: int) -> None:
        part = (f"LANTERNHALL_BUILD=build PYTHONPATH=tools python3 -m bench.hall_part "
                f"--machines machines.txt --index {index} --start {start:.0f} "
                f"--deaths {options.deaths} --culls {options.culls} --seed {options.seed}")
        left = shell(index, f"(cd {name}-{index} && {part} >&2; tar c -C results .); "
                            f"rm -r {name}-{index}", b"")
        subprocess.run(["tar", "x", "-C", results], input=left)

    with ThreadPoolExecutor(len(hosts)) as pool:
        list(pool.map(prepare, range(len(hosts))))
        start = time.time() + LAUNCH_S
        list(pool.map(play_part, range(len(hosts))))


def play_on_hosts(options: argparse.Namespace, results: Path) -> None:
    hosts = options.hosts.read_text("utf-8-sig").split()

    def shell(index: int, command: str, given: bytes) -> bytes:
        words = shlex.split(options.shell.replace("{host}", hosts[index]))
        return subprocess.run([*words, command], input=given, stdout=subprocess.PIPE).stdout

    play(options, hosts, shell, results)


def play_here(options: argparse.Namespace, results: Path) -> None:
    with tempfile.TemporaryDirectory() as folder, with_lan(ImpairedNetwork()) as network:
        network.impair(loss=0.1, delay_ms=ROUND_TRIP_MS / 2)

        def shell(_: int, command: str, given: bytes) -> bytes:
            words = ["env", "-C", folder, "sh", "-c", command]
            process = network.spawn(words, subprocess.PIPE, subprocess.PIPE, sys.stderr.fileno())
            return process.communicate(given)[0]

        play(options, [LAN_ADDRESS] * (1 + options.tabs), shell, results)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--hosts", type=Path, help="a file with one host on each line")
    parser.add_argument("--shell", default="ssh {host}", help="runs its last argument on a host")
    parser.add_argument("--results", type=Path, help="a folder for the records, at any depth")
    parser.add_argument("--tabs", type=int, help="plays with so many on this machine; 5 by default")
    parser.add_argument("--pack", type=Path, help="only writes what a machine needs into this")
    Plan.declare(parser)
    options = parser.parse_args()
    if options.pack:
        return pack(options.pack)

    with tempfile.TemporaryDirectory() as folder:
        results = options.results or Path(folder)
        plays = options.hosts or options.tabs or not options.results
        if plays and any(results.rglob("*.hall.gz")):
            sys.exit(f"{results} already holds a run's results")
        if plays:
            results.mkdir(parents=True, exist_ok=True)
            options.tabs = options.tabs or 5
            (play_on_hosts if options.hosts else play_here)(options, results)
        found = judge(results)
    print("\n".join(f"BROKEN: {finding}" for finding in found) or "No promise was broken.")
    sys.exit(1 if found else 0)


if __name__ == "__main__":
    main()

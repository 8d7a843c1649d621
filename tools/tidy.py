"""Runs clang-tidy on each source that has not already passed with exactly the same input.

The input is the text of the source and of every header that it includes, its compile command, the
checks, clang-tidy's version and its options. Checkouts share the record, as they share ccache's.
"""

import argparse
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

BUILD = Path("build-lint")
PASSED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "lanternhall-tidy"


@cache
def digest_of(file: str) -> str:
    return hashlib.sha256(Path(file).read_bytes()).hexdigest()


class Tidy:
    def __init__(self, flags: list[str]) -> None:
        self._flags = flags
        self._command = ["clang-tidy", "--quiet", "-p", str(BUILD), f"--load={BUILD}/tidy_scope.so",
                         *(f"--extra-arg={flag}" for flag in flags)]
        self._settings = [subprocess.check_output(["clang++", "--version"], text=True),
                          *map(digest_of, [".clang-tidy", "tools/tidy_scope.cpp", __file__])]
        self._compiles = {entry["file"]: shlex.split(entry["command"])
                          for entry in json.loads((BUILD / "compile_commands.json").read_text())}

    def passes(self, source: Path) -> bool:
        record = self._record_of(source)
        if record and record.exists():
            return True
        done = subprocess.run([*self._command, source], capture_output=True, text=True)
        print(done.stdout + done.stderr, end="", flush=True)
        if record and done.returncode == 0:
            record.touch()
        return done.returncode == 0

    def _record_of(self, source: Path) -> Path | None:
        """None if the input cannot be listed, as for a source that no target builds."""
        command = self._compiles.get(str(source.resolve()))
        if not command:
            return None
        options = [*command[1:command.index("-o")], *self._flags]
        listed = subprocess.run(["clang++", *options, "-M", source.resolve()],
                                capture_output=True, text=True, cwd=BUILD)
        if listed.returncode != 0:
            return None
        files = shlex.split(listed.stdout.replace("\\\n", " "))[1:]
        words = [*self._command, *self._settings, *options, *files, *map(digest_of, files)]
        text = "\n".join(words).replace(f"{Path.cwd()}/", "./")
        return PASSED / hashlib.sha256(text.encode()).hexdigest()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="+", type=Path)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("--flag", action="append", default=[], help="added to each compile command")
    options = parser.parse_args()
    PASSED.mkdir(parents=True, exist_ok=True)
    largest_first = sorted(options.sources, key=os.path.getsize, reverse=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(Tidy(options.flag).passes, largest_first))
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())

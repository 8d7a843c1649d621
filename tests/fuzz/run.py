"""Runs one of libFuzzer's programs with its corpus, which is a ZIP file in tests/fuzz/corpus.

`replay` is for CI. It plays the corpus and a fixed number of edits of it. The edits are drawn here,
because libFuzzer's own follow the coverage, which varies with addresses and random keys even under
one seed. `search` lets libFuzzer look for FUZZ_SECONDS on a fresh seed, and `keep` rewrites the
corpus from what the searches have found.
"""

import argparse
import hashlib
import os
import random
import subprocess
import sys
import zipfile
from collections.abc import Iterable
from pathlib import Path
from tempfile import TemporaryDirectory

CORPORA = Path(__file__).parent / "corpus"
SEED = 1
# A replay shares the machine with compilers, and its limit only has to end a hang.
REPLAY_HANG_S = 600
SEARCH_HANG_S = 20


class Fuzzer:
    def __init__(self, program: Path, longest: int) -> None:
        self._program = program
        self._longest = longest
        self._name = program.name.removeprefix("fuzz_")
        self._archive = CORPORA / f"{self._name}.zip"
        # This stays in the build folder, so each search goes on from the last.
        self._found = program.parent / "corpus" / self._name

    def replay(self, mutants: int) -> int:
        corpus = self._corpus() or [b""]
        draws = random.Random(SEED)
        inputs = corpus + [mutant(draws, corpus, self._longest) for _ in range(mutants)]
        with TemporaryDirectory() as folder:
            write_all(Path(folder), inputs)
            return self._run(folder, "-runs=0", f"-timeout={REPLAY_HANG_S}")

    def search(self, seconds: int) -> int:
        write_all(self._found, self._corpus())
        return self._run(str(self._found), f"-max_total_time={seconds}", "-len_control=0",
                         f"-timeout={SEARCH_HANG_S}")

    def keep(self) -> int:
        """Keeps a smallest set of inputs that reaches every branch that any input has reached."""
        write_all(self._found, self._corpus())
        with TemporaryDirectory() as folder:
            if failed := self._run("-set_cover_merge=1", "-use_counters=0", folder,
                                   str(self._found)):
                return failed
            CORPORA.mkdir(exist_ok=True)
            with zipfile.ZipFile(self._archive, "w") as archive:
                for file in sorted(Path(folder).iterdir()):
                    archive.writestr(zipfile.ZipInfo(file.name[:8]), file.read_bytes(),
                                     zipfile.ZIP_DEFLATED)
        return 0

    def _corpus(self) -> list[bytes]:
        if not self._archive.exists():
            return []
        with zipfile.ZipFile(self._archive) as archive:
            return [archive.read(name) for name in archive.namelist()]

    def _run(self, *arguments: str) -> int:
        return subprocess.run([self._program, *arguments, f"-max_len={self._longest}",
                               f"-artifact_prefix={self._program.parent / self._name}-"]).returncode


def mutant(draws: random.Random, corpus: list[bytes], longest: int) -> bytes:
    edited = bytearray(draws.choice(corpus))
    for _ in range(draws.randint(1, 4)):
        # Lengths are spread evenly over their orders of magnitude, up to the longest.
        length = int((longest + 1) ** draws.random())
        patch = draws.choice([draws.randbytes(1), draws.randbytes(length),
                              draws.randbytes(1) * length, draws.choice(corpus)[-length:]])
        at = draws.randint(0, len(edited))
        edited[at:at + draws.choice([0, len(patch), length])] = patch
    return bytes(edited[:longest])


def write_all(folder: Path, inputs: Iterable[bytes]) -> None:
    """The files are named as libFuzzer names them, so that none is there twice."""
    folder.mkdir(parents=True, exist_ok=True)
    for one in inputs:
        (folder / hashlib.sha1(one).hexdigest()).write_bytes(one)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["replay", "search", "keep"])
    parser.add_argument("program", type=Path)
    parser.add_argument("--longest", type=int, required=True, help="the longest input, in bytes")
    parser.add_argument("--mutants", type=int, required=True, help="how many edits a replay plays")
    options = parser.parse_args()
    fuzzer = Fuzzer(options.program, options.longest)
    if options.action == "replay":
        return fuzzer.replay(options.mutants)
    if options.action == "search":
        return fuzzer.search(int(os.environ["FUZZ_SECONDS"]))
    return fuzzer.keep()


if __name__ == "__main__":
    sys.exit(main())

"""A planted bug is a patch. Its head names the violation that it must cause, and the command."""

import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Bug:
    patch: Path

    @property
    def name(self) -> str:
        return self.patch.stem

    @property
    def violation(self) -> str:
        return self._lines("Violation: ")[0]

    @property
    def command(self) -> tuple[str, ...]:
        return tuple(self._lines("Command: lanternhall ")[0].split())

    def apply(self, source: Path, *options: str) -> bool:
        """Changes nothing unless the whole patch fits."""
        command = ["patch", "--strip=1", "--force", "--no-backup-if-mismatch",
                   f"--input={self.patch}", *options]
        return all(
            subprocess.run([*command, *trial], cwd=source, capture_output=True).returncode == 0
            for trial in (["--dry-run"], ["--quiet"]))

    def _lines(self, start: str) -> list[str]:
        return re.findall(f"^{re.escape(start)}(.+)$", self.patch.read_text(), re.MULTILINE)


def all_bugs() -> list[Bug]:
    return [Bug(patch) for patch in sorted(Path(__file__).parent.glob("*.patch"))]

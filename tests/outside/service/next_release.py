"""Packages the made-up release of tests/upgrade as a program with its page beside it."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[3]


def make_up_next_release(program: Path) -> Path:
    """The builder learns from its environment which build to follow, so it is a process apart."""
    build = program.resolve().parent
    subprocess.run([sys.executable, "-m", __name__], cwd=ROOT, check=True, env={
        **os.environ, "LANTERNHALL_BUILD": str(build), "PYTHONPATH": str(ROOT / "tools")})
    return build / "next-release" / program.name


if __name__ == "__main__":
    from tests.upgrade.next_release import next_program, write_next_page

    page = next_program().with_name("page")
    shutil.rmtree(page, ignore_errors=True)
    write_next_page(page)

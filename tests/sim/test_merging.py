"""`merge` adds up only the shares of one run."""

import gzip
import json
import subprocess
from pathlib import Path

import pytest

from harness import PROGRAM

SCENARIO = """
name = "two"
seed = 1
warm_up_s = 4
duration_s = 2
calls = [{name = "calls", count = 2, size = 3, video_kbps = 100}]
[[links]]
name = "line"
weight = 1
up_kbps = 9000
down_kbps = 9000
delay_ms = 5
trace_down = "trace"
"""


def run(folder: Path, words: str) -> subprocess.CompletedProcess[str]:
    command = [str(PROGRAM), *words.split()]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=300)


def play(folder: Path, words: str, shard: int) -> None:
    run(folder, f"{words} --threads 1 --shard {shard}/2 --partial {shard}.part")
    assert (folder / f"{shard}.part").exists()


def merges(folder: Path) -> bool:
    return "different runs" not in run(folder, "merge 0.part 1.part").stderr


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    """With the first of two shards played."""
    (tmp_path / "two.toml").write_text(SCENARIO)
    (tmp_path / "trace").write_text("1\n")
    play(tmp_path, "sim two.toml", 0)
    return tmp_path


@pytest.mark.parametrize("file, old, new, same", [
    ("two.toml", "seed = 1", "# a remark\nseed  =  1", True),
    ("two.toml", "size = 3", "size = 4", False),
    ("trace", "1", "2", False),
])
def test_an_edit_between_shards(folder: Path, file: str, old: str, new: str, same: bool) -> None:
    (folder / file).write_text((folder / file).read_text().replace(old, new))
    play(folder, "sim two.toml", 1)
    assert merges(folder) == same


def test_shards_of_two_releases_are_not_added_up(folder: Path) -> None:
    play(folder, "sim two.toml", 1)
    document = json.loads(gzip.decompress((folder / "1.part").read_bytes()))
    document["run"]["plan"]["release"] = "0.0.1"
    (folder / "1.part").write_bytes(gzip.compress(json.dumps(document).encode()))
    assert not merges(folder)


def test_searches_of_two_lengths_are_not_added_up(tmp_path: Path) -> None:
    play(tmp_path, "search --calls 2", 0)
    play(tmp_path, "search --calls 3", 1)
    assert not merges(tmp_path)


def test_a_search_gives_no_rate_that_it_did_not_measure(tmp_path: Path) -> None:
    run(tmp_path, "search --calls 1 --report report.json")
    assert json.loads((tmp_path / "report.json").read_text())["host_changes_per_call_hour"] is None

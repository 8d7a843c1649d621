"""The floors, on links so simple that they can be worked out by hand."""

import subprocess
from pathlib import Path

import pytest

from harness import BUILD, ROOT

# A keyframe has 50,000 bytes, and any other frame 10,000.
CALL = """
name = "simple"
seed = 1
duration_s = 20
rtt_same_region_ms = [10, 10]
calls = [{name = "all", count = 1, size = [6, 6], links = ["line"], fps = 10, keyframe_s = 1, \
video_kbps = 1120}]
"""
FAST = "up_kbps = 1e6, down_kbps = 1e6"


def floors(scenario: Path, calls: int = 50) -> dict[str, float]:
    """The first figure of each line: for a spread, its median."""
    command: list[str | Path] = [BUILD / "roofline", scenario, "--calls", str(calls)]
    lines = subprocess.check_output(command, text=True).splitlines()[1:]
    return {name.strip(): float(values.split()[0].rstrip(","))
            for name, values in (line.split(":") for line in lines)}


def floors_on(folder: Path, link: str, others: str = "", events: str = "") -> dict[str, float]:
    file = folder / "simple.toml"
    file.write_text(f'{CALL}links = [{{name = "line", weight = 1, {link}}}{others}]\n{events}')
    return floors(file)


def test_a_clean_line_leaves_only_the_spacing_of_packets(tmp_path: Path) -> None:
    found = floors_on(tmp_path, FAST)
    assert found["calm, audio, direct"] == found["calm, audio, tree"] == 20
    assert found["calm, video, direct"] == 100
    assert found["audio on time, direct"] == 1
    assert found["host dies, audio, tree"] > found["host dies, audio, direct"]


@pytest.mark.parametrize("link, gap", [
    ("up_kbps = 4000, down_kbps = 1e6", 180),
    ("up_kbps = 1e6, down_kbps = 4000", 180),
    ("up_kbps = 4000, down_kbps = 1e6, burst_kb = 60", 100),
])
def test_a_keyframe_waits_for_the_thinner_end_unless_a_bucket_holds_it(
    tmp_path: Path, link: str, gap: int
) -> None:
    assert floors_on(tmp_path, link)["calm, video, direct"] == gap


def test_newcomers_count(tmp_path: Path) -> None:
    thin = ', {name = "thin", weight = 1, up_kbps = 500, down_kbps = 4000}'
    join = 'events = [{at_s = 1, do = "join", count = 10, link = "thin"}]'
    assert floors_on(tmp_path, FAST, thin, join)["calm, video, direct"] == 180


def test_a_recorded_outage_makes_audio_late(tmp_path: Path) -> None:
    # Of each 2 s nothing passes in one, so what is captured in 600 ms of it misses its deadline.
    found = floors_on(tmp_path, f"{FAST}, trace_down = {list(range(1000, 2001))}")
    assert 1000 <= found["calm, audio, direct"] <= 1020
    assert found["audio on time, direct"] == pytest.approx(0.7, abs=0.01)


@pytest.mark.parametrize("outage_ms, share", [(150, 0), (1000, 5 / 6)])  # the sixth speaks
def test_listeners_notice_an_outage_that_outlasts_their_buffer(
    tmp_path: Path, outage_ms: int, share: float
) -> None:
    found = floors_on(tmp_path, f"{FAST}, trace_down = {list(range(outage_ms, 2001))}")
    assert found["calm, missed sound, direct"] == pytest.approx(share, abs=1e-4)
    assert found["calm, froze, direct"] == pytest.approx(share, abs=1e-4)


def test_the_headline_keeps_its_floors() -> None:
    found = floors(ROOT / "scenarios" / "host-loss.toml", calls=300)
    medians = {"calm, audio, tree": 55, "calm, video, tree": 131, "first acknowledgement": 200,
               "host dies, audio, tree": 84, "host dies, video, tree": 177}
    assert {name: found[name] for name in medians} == pytest.approx(medians, rel=0.1)

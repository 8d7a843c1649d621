"""Dependencies point one way: up the list below, and within each part too."""

import re
from collections import defaultdict
from graphlib import TopologicalSorter
from pathlib import Path

from harness import ROOT

ORDER = """
    src/core/base
    src/core/self
    src/core/boundary
    src/core/crypto
    src/core/gateway
    src/core/rendezvous
    src/core/keeper
    src/core/flow
    src/core/link
    src/core/link/udp
    src/core/discovery
    src/core/network
    src/core/log/store
    src/core/membership
    src/core/log/replica
    src/core/log/catch_up
    src/core/log/recovery
    src/core/log/election
    src/core/log/replication
    src/core/log/council
    src/core/membership/admission
    src/core/log/delivery
    src/core/log
    src/core/media/wire
    src/core/media/store
    src/core/media/uplink
    src/core/media/hop
    src/core/media
    src/core/tree
    src/core
    src/rtp
    include/lanternhall
    src/session
    src/arguments
    src/json
    src/room
    src/endpoint
    src/browser/carrier
    src/browser
    src/webrtc
    src/runtime
    src/api
    src/runtime/server
    src/runtime/keeper
    src/web
    src/console
    src/demo
    src/check/base
    src/check/rules
    src/check/meters
    src/check/report
    src/check
    src/scenario
    src/sim
    src/swarm
    src/cli
"""
PARTS = [ROOT / part for part in ORDER.split()]
INCLUDES = [
    (file, ROOT / ("include" if header.startswith("lanternhall/") else "src") / header)
    for pattern in ("src/**/*.h", "src/**/*.cpp", "include/**/*.h")
    for file in ROOT.glob(pattern)
    for header in re.findall(r'^#include "(.*)"', file.read_text(), re.MULTILINE)
]


def rank(file: Path) -> int:
    return next(PARTS.index(folder) for folder in file.parents if folder in PARTS)


def test_each_part_includes_only_parts_above_it() -> None:
    assert INCLUDES
    assert [(file, header) for file, header in INCLUDES if rank(header) > rank(file)] == []


def test_the_tree_media_and_status_see_the_log_only_through_its_view_and_one_interface() -> None:
    core = ROOT / "src" / "core"
    readers = ("tree/", "media/", "status.", "silent_members.", "device_board.")
    seen = {
        str(header.relative_to(core))
        for file, header in INCLUDES
        if file.is_relative_to(core) and str(file.relative_to(core)).startswith(readers)
        if header.is_relative_to(core / "log") or header.is_relative_to(core / "membership")
    }
    allowed = {"log/host_role.h", "membership/call_view.h", "membership/roster.h"}
    assert seen == allowed
    behind = {header for file, header in INCLUDES if file in {core / name for name in allowed}}
    assert [header for header in behind if header.is_relative_to(core / "log")] == []


def test_the_meeting_client_uses_only_the_public_library_the_room_and_the_pages_files() -> None:
    texts = [file.read_text() for kind in ("h", "cpp") for file in ROOT.glob(f"meet/**/*.{kind}")]
    headers = set(re.findall(r'^#include "(.*)"', "".join(texts), re.MULTILINE))
    own_or_shared = "meet/", "room/", "arguments/"
    assert {each for each in headers if not each.startswith(own_or_shared)} == {
        "web/site.h", "web/simple_server.h"}


def test_no_folders_include_each_other_in_a_cycle() -> None:
    needs: dict[Path, set[Path]] = defaultdict(set)
    for file, header in INCLUDES:
        if header.parent != file.parent:
            needs[file.parent].add(header.parent)
    TopologicalSorter(needs).prepare()  # raises an error that names the cycle


def test_nothing_waits_on_the_semaphore_that_loses_wake_ups() -> None:
    """That of libstdc++ 12. The race takes minutes of CPU to show: api/waiting_room.h avoids it."""
    sources = [file for part in ("src", "meet") for file in ROOT.glob(f"{part}/**/*.[ch]*")]
    assert [file for file in sources if "#include <semaphore>" in file.read_text()] == []

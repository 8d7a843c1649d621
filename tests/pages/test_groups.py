"""One page serves several groups of servers."""

from pathlib import Path

import pytest

from harness import ImpairedNetwork, broken_promises
from harness.groups import Groups
from harness.tabs import LAN_ADDRESS, PAGE, TabCall, with_lan


@pytest.mark.cores(3)
def test_a_meeting_draws_its_group_and_its_link_leads_there_for_good(
    network: ImpairedNetwork, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    groups = Groups(with_lan(network), tmp_path, LAN_ADDRESS, PAGE)
    groups.start(1)
    call = TabCall(tmp_path, network, host_name=LAN_ADDRESS)
    monkeypatch.setattr(call.server, "launch", lambda: None)
    with call:
        ada, bo = call.open_browser("chromium"), call.open_browser("firefox")
        groups.dead_ip = "127.0.0.9"
        groups.weigh(0, 1)
        call.enter(ada)
        assert groups.records(1) and not groups.records(0)
        groups.weigh(1, 0, 5)
        call.enter(bo)
        for member in ada, bo, call.add_native("cy"):
            member.chat().acked()
        assert not groups.records(0) and not groups.records(2)
        assert broken_promises(call) == []
    groups.stop()

"""Pages and programs behind the kernel's NATs, with coturn and with three servers.

These take too long for CI. `make soak-pages` runs them."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import wait_until
from harness.internet import PUBLIC_V4, Internet, Nat
from harness.tabs import LOADS_WITHIN_S, Server
from tests.pages.homes import BLOCK_UDP, delay, home, meeting, start_coturn
from tests.pages.talk import everyone_chats


@pytest.fixture
def internet(tmp_path: Path) -> Iterator[Internet]:
    with Internet(tmp_path) as made:
        yield made


@pytest.mark.parametrize("firewall", [True, False])
@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_the_program_and_a_page_meet_from_two_homes(
    internet: Internet, tmp_path: Path, kind: str, firewall: bool
) -> None:
    with meeting(internet, tmp_path) as call:
        tab = call.enter(call.open_browser(kind, home(internet, firewall=firewall)))
        laptop = home(internet, firewall=firewall)
        native = call.add_native("nat", laptop)
        everyone_chats([tab, native])
        internet.move(laptop, internet.router(Nat.CONE))
        everyone_chats([tab, native])


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_ffmpeg_and_a_page_see_and_hear_each_other_at_a_tenth_lost(
    internet: Internet, tmp_path: Path, kind: str
) -> None:
    with meeting(internet, tmp_path) as call:
        laptop = home(internet)
        delay(internet, ms=20, loss=0.1)
        native = call.add_native("nat", laptop, audio_in="127.0.0.1:5002", sdp_dir=tmp_path / "sdp",
                                 video_in="127.0.0.1:5004", audio_out=None, video_out=None)
        laptop.spawn("ffmpeg -v error -re -f lavfi -i testsrc2=640x360:30 -re -f lavfi -i sine"
                     " -map 0 -c:v libvpx -deadline realtime -cpu-used 8 -b:v 900k -g 30 -f rtp"
                     " rtp://127.0.0.1:5004 -map 1 -c:a libopus -b:a 32k -f rtp"
                     " rtp://127.0.0.1:5002".split())
        call.camera = "testsrc2=320x180:15"
        tab = call.enter(call.open_browser(kind, home(internet)))
        tab.wait_to_get("nat", more=300)
        tab.wait_to_see("nat")
        tab.wait_to_hear("nat")
        sdp = tmp_path / "sdp" / f"{tab.name}.sdp"
        wait_until(lambda: sdp.exists() and "m=video" in sdp.read_text(), "the page's picture")
        player = laptop.spawn(f"ffmpeg -v error -protocol_whitelist file,udp,rtp -i {sdp}"
                              f" -frames:v 30 {tmp_path}/%d.png".split())
        player.wait(LOADS_WITHIN_S)
        assert (tmp_path / "30.png").exists() and native.alive


def test_a_page_behind_a_symmetric_nat_uses_a_member_and_not_turn(
    internet: Internet, tmp_path: Path
) -> None:
    with meeting(internet, tmp_path, *start_coturn(internet, tmp_path, "turn:{}")) as call:
        native = call.add_native("nat", internet.public_machine())
        tabs = [call.enter(call.open_browser("chromium", home(internet, nat)))
                for nat in (Nat.CONE, Nat.SYMMETRIC)]
        everyone_chats([native, *tabs])
    assert "ALLOCATE processed" not in (tmp_path / "turn.log").read_text()


@pytest.mark.parametrize("kind, url", [
    ("chromium", "turn:{}"), ("firefox", "turn:{}"), ("chromium", "turn:{}?transport=tcp"),
    ("firefox", "turn:{}?transport=tcp"), ("chromium", "turns:{}:443")])
def test_a_page_on_a_hard_network_gets_in_by_turn(
    internet: Internet, tmp_path: Path, kind: str, url: str
) -> None:
    with meeting(internet, tmp_path, *start_coturn(internet, tmp_path, url)) as call:
        native = call.add_native("nat", home(internet))
        other = call.enter(call.open_browser("chromium", home(internet)))
        router = internet.router(Nat.SYMMETRIC)
        if url != "turn:{}":
            router.run(BLOCK_UDP)
        walled = call.enter(call.open_browser(kind, internet.machine_behind(router)))
        everyone_chats([native, other, walled])
        native.kill()
        everyone_chats([other, walled])
    assert "ALLOCATE processed" in (tmp_path / "turn.log").read_text()


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_two_pages_meet_behind_routers_that_have_no_firewall(
    internet: Internet, tmp_path: Path, kind: str
) -> None:
    with meeting(internet, tmp_path) as call:
        tabs = [call.open_browser(one, home(internet, firewall=False))
                for one in ("chromium", kind)]
        delay(internet, ms=20)
        everyone_chats([call.enter(tab) for tab in tabs])


def test_a_page_needs_the_token_to_start_a_meeting_but_not_to_join(
    internet: Internet, tmp_path: Path
) -> None:
    (tmp_path / "tokens").write_text("the-operators-token")
    with meeting(internet, tmp_path, "--token-file", tmp_path / "tokens") as call:
        ada, bo = (call.open_browser("chromium", home(internet)) for _ in range(2))
        ada.in_preview = "document.querySelector('#token').value = 'a guess'"
        ada.join(call.server.url)
        wait_until(lambda: "operator's token" in ada.evaluate("document.body.innerText"),
                   "the refusal", LOADS_WITHIN_S)
        assert ada.evaluate("[location.hash, document.querySelector('#token').hidden]") == [
            "", False]
        ada.in_preview = "document.querySelector('#token').value = 'the-operators-token'"
        everyone_chats([call.enter(ada), call.enter(bo)])


def test_pages_outlive_the_server_that_served_them(internet: Internet, tmp_path: Path) -> None:
    hosts = [f"{PUBLIC_V4}.{number}" for number in (1, 2, 3)]
    machines = [internet.public_machine() for _ in hosts[1:]]
    with meeting(internet, tmp_path, "--key-file", tmp_path / "keeper.key") as call:
        first = call.server
        first.kill()
        first.page_name = "meet.example"
        internet.name(first.page_name, *hosts)
        first.options = (*first.options[2:], "--servers", ",".join(f"{ip}:7100" for ip in hosts),
                         "--page-url", first.url,
                         "--urls", ",".join(f"http://{ip}:8080" for ip in hosts))
        others = [Server(first.machine, machine, first.program, tmp_path / f"{ip}.log", None,
                         first.options, "0.0.0.0", ip) for ip, machine in zip(hosts[1:], machines)]
        for server in first, *others:
            server.launch()
        ada, bo = (call.enter(call.open_browser(kind, home(internet)))
                   for kind in ("chromium", "firefox"))
        first.kill()
        for tab in ada, bo:
            call.enter(tab)
        ada.kill()
        everyone_chats([bo])

        late = call.enter(call.open_browser("chromium", home(internet)))
        everyone_chats([bo, late, call.add_native("nat", home(internet))])


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_a_page_that_was_dropped_while_it_slept_wakes_on_another_network(
    internet: Internet, tmp_path: Path, kind: str
) -> None:
    with meeting(internet, tmp_path) as call:
        native = call.add_native("nat", home(internet))
        call.add_native("oda", home(internet))  # a host that is alone drops nobody
        phone = home(internet)
        tab = call.enter(call.open_browser(kind, phone))
        tab.pause()
        wait_until(lambda: any(event.get("kind") == "leave" for event in native.run.events),
                   "the call to drop the tab", LOADS_WITHIN_S)
        internet.move(phone, internet.router(Nat.CONE))
        tab.resume()
        everyone_chats([tab, native])

"""Pages and programs behind the kernel's NATs, with coturn and with three servers.

These take too long for CI. `make soak-pages` runs them."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path

import pytest

from harness import ROOT, broken_promises, wait_until
from harness.internet import PUBLIC_V4, Internet, Machine, Nat
from harness.network import Rule
from harness.programs import BUILD
from harness.tabs import LOADS_WITHIN_S, Server, TabCall
from tests.pages.talk import everyone_chats

SERVER = f"{PUBLIC_V4}.1"
BLOCK_UDP = "nft add rule ip router through meta l4proto udp drop"


@pytest.fixture
def internet(tmp_path: Path) -> Iterator[Internet]:
    with Internet(tmp_path) as made:
        yield made


@contextmanager
def meeting(internet: Internet, folder: Path, *options: object) -> Iterator[TabCall]:
    options = ("--urls", f"http://{SERVER}:8080", *options)
    with TabCall(folder, internet, listen="0.0.0.0", host_name=SERVER, options=options) as call:
        try:
            yield call
        finally:
            print(call.transcript())
        assert broken_promises(call) == []


def home(internet: Internet, nat: Nat = Nat.CONE, firewall: bool = True) -> Machine:
    return internet.machine_behind(internet.distance(internet.router(nat, firewall)))


def delay(internet: Internet, ms: float, loss: float = 0) -> None:
    """From each home to another, to the server, and back from the server."""
    impair = internet.spawn([BUILD / "impair"], subprocess.PIPE, subprocess.PIPE)
    rule = Rule(list(range(256)), list(range(256)), loss, ms)
    assert impair.stdin and impair.stdout
    impair.stdin.write(json.dumps({"do": "rules", "rules": [asdict(rule)]}).encode() + b"\n")
    impair.stdin.flush()
    assert impair.stdout.readline()
    for chain in "INPUT", "FORWARD", "OUTPUT":
        internet.run(f"iptables --append {chain} --jump NFQUEUE")


def start_coturn(internet: Internet, folder: Path, *urls: str) -> list[object]:
    """From the sample for operators. Gives the rendezvous's options, with {} for the host."""
    machine = internet.public_machine()
    secret, key, certificate = (folder / name for name in ("secret", "key.pem", "cert.pem"))
    secret.write_text("sesame\n")
    machine.run(f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=turn -keyout {key}"
                f" -addext subjectAltName=IP:{PUBLIC_V4}.2 -out {certificate} 2>/dev/null")
    machine.spawn(["turnserver", "-c", ROOT / "packaging" / "turnserver.conf",
                   "--static-auth-secret=sesame", "--tls-listening-port=443", f"--pkey={key}",
                   f"--cert={certificate}", f"--pidfile={folder}/pid", f"--db={folder}/db",
                   f"--log-file={folder}/turn.log", "--simple-log", "--no-stdout-log", "-v"])
    return ["--turn", ",".join(urls).replace("{}", f"{PUBLIC_V4}.2"), "--turn-secret-file", secret]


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

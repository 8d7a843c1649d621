"""Pages behind the kernel's own NATs, where only STUN's addresses lead to each other."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import broken_promises, wait_until
from harness.browser import Browser
from harness.internet import PUBLIC_V4, Internet, Nat
from harness.network import namespace_refusal
from harness.tabs import LOADS_WITHIN_S, Tab, TabCall
from tests.pages.talk import all_chat

pytestmark = pytest.mark.skipif(bool(namespace_refusal()), reason="needs a user namespace")


@pytest.fixture
def internet(tmp_path: Path) -> Iterator[Internet]:
    with Internet(tmp_path) as made:
        yield made


@pytest.fixture
def call(internet: Internet, tmp_path: Path) -> Iterator[TabCall]:
    with TabCall(tmp_path, internet, listen="0.0.0.0", host_name=f"{PUBLIC_V4}.1") as made:
        yield made
        print(made.transcript())
        assert broken_promises(made) == []


def check(call: TabCall, tab: Tab) -> tuple[str, list[str]]:
    """The self-test's verdict, and what it finds fault with."""
    tab.visit(call.server.url + "check.html")
    wait_until(lambda: str(tab.evaluate("document.readyState")) == "complete", "the page")
    tab.press("#check")
    wait_until(lambda: tab.texts("#verdict")[0].startswith("You can"), "a verdict", LOADS_WITHIN_S)
    return tab.texts("#verdict")[0], tab.texts(".limited, .failed")


def test_three_homes_meet_and_one_moves_to_another_network(
    call: TabCall, internet: Internet
) -> None:
    homes = [internet.machine_behind(internet.router(Nat.CONE)) for _ in range(3)]
    tabs = [call.open_browser(kind, home)
            for kind, home in zip(["chromium", "firefox", "chromium"], homes)]
    all_chat([call.enter(tab) for tab in tabs], rounds=1)
    internet.move(homes[2], internet.router(Nat.CONE))
    all_chat(tabs, rounds=1)


def test_a_page_that_can_reach_nobody_says_why(call: TabCall, internet: Internet) -> None:
    ada, bo = (call.open_browser("chromium", internet.machine_behind(internet.router(nat)))
               for nat in (Nat.CONE, Nat.SYMMETRIC))
    bo.join(call.enter(ada).link)
    wait_until(lambda: "no direct connection" in bo.texts("#cause")[0], "the cause", LOADS_WITHIN_S)
    assert "local network" not in bo.texts("#why")[0]
    bo.command("Browser.setPermission", permission={"name": "local-network"}, setting="denied")
    wait_until(lambda: "local network" in bo.texts("#why")[0], "the other cause", LOADS_WITHIN_S)


def test_two_laptops_with_many_container_bridges_meet_in_their_office(
    call: TabCall, internet: Internet
) -> None:
    call.camera = "testsrc2=160x90:5"  # or a browser shows only one address
    laptops = [internet.public_machine() for _ in range(2)]
    for laptop in laptops:
        for number in range(6):
            laptop.run(f"""ip link add br-{number}f3a type bridge
                ip address add 172.{18 + number}.0.1/16 dev br-{number}f3a
                ip link add veth{number} type veth peer name inside{number}
                ip link set veth{number} master br-{number}f3a up
                ip link set inside{number} up
                ip link set br-{number}f3a up""")
    tabs = [call.open_browser("chromium", laptop) for laptop in laptops]
    all_chat([call.enter(tab) for tab in tabs], rounds=1)


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_the_self_test_tells_whether_udp_gets_out(
    call: TabCall, internet: Internet, kind: str
) -> None:
    router = internet.router(Nat.CONE)
    tab = call.open_browser(kind, internet.machine_behind(router))
    assert check(call, tab) == ("You can join meetings.", [])
    router.run("nft add rule ip router through meta l4proto udp drop")
    verdict, (fault,) = check(call, tab)
    assert "with the limits" in verdict and "UDP" in fault


@pytest.mark.parametrize("lacked", ["window.RTCRtpScriptTransform",
                                    "RTCRtpTransceiver.prototype.setCodecPreferences"])
def test_a_browser_that_is_too_old_is_told_so(
    call: TabCall, internet: Internet, lacked: str
) -> None:
    tab = call.open_browser("chromium", internet.machine_behind(internet.router(Nat.CONE)))
    assert isinstance(tab.browser, Browser)
    tab.browser.command("Page.enable")
    tab.browser.command("Page.addScriptToEvaluateOnNewDocument", source=f"delete {lacked}")
    verdict, (fault,) = check(call, tab)
    assert "cannot" in verdict and "too old" in fault
    tab.visit(call.server.url)
    wait_until(lambda: tab.texts("#ending-advice") == [fault], "the same sentence")

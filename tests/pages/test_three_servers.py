"""Pages whose server is, or becomes, one of three."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import wait_until
from harness.firefox import Firefox
from harness.internet import PUBLIC_V4, Internet
from harness.network import namespace_refusal
from harness.tabs import LOADS_WITHIN_S, Server
from tests.pages.homes import home, meeting

pytestmark = pytest.mark.skipif(bool(namespace_refusal()), reason="needs a user namespace")
HOSTS = [f"{PUBLIC_V4}.{number}" for number in (1, 2, 3)]


class NoPage(Exception):
    pass


@pytest.fixture
def internet(tmp_path: Path) -> Iterator[Internet]:
    with Internet(tmp_path) as made:
        yield made


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_an_open_page_follows_its_server_to_partners_of_any_name(
    internet: Internet, tmp_path: Path, kind: str
) -> None:
    machines = [internet.public_machine() for _ in HOSTS[1:]]
    with meeting(internet, tmp_path, "--key-file", tmp_path / "keeper.key") as call:
        tab = call.enter(call.open_browser(kind, home(internet)))
        first = call.server
        first.kill()
        first.options = (*first.options[2:], "--servers", ",".join(f"{ip}:7100" for ip in HOSTS),
                         "--page-url", "http://meet.example:8080",
                         "--urls", ",".join(f"http://{ip}:8080" for ip in HOSTS))
        for ip, machine in zip(HOSTS[1:], machines):
            Server(first.machine, machine, first.program, tmp_path / f"{ip}.log", None,
                   first.options, "0.0.0.0", ip).launch()
        first.launch()
        tab.chat().acked()


@pytest.mark.parametrize("is_first", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=NoPage, reason="Firefox tries no other address after a silent one"))])
def test_firefox_gets_the_page_though_one_address_is_dark(
    internet: Internet, tmp_path: Path, is_first: bool
) -> None:
    live, dark = HOSTS[:2]
    internet.public_machine().run("iptables --append INPUT --jump DROP")
    internet.name("meet.example", *((dark, live) if is_first else (live, dark)))
    internet.run("iptables --append INPUT --protocol tcp --dport 8080")
    impatient = {"network.http.connection-timeout": 10}  # in place of 90 s
    with meeting(internet, tmp_path):
        firefox = Firefox(home(internet), tmp_path / "firefox", **impatient)
        try:
            firefox.open("http://meet.example:8080/")
        except AssertionError as error:
            assert "netTimeout" in str(error)
            # The live server got no packet, so nothing that it does could help.
            internet.run("iptables-save --counters | grep --quiet '^.0:0.*dport 8080'")
            raise NoPage from error
        wait_until(lambda: firefox.texts("#name"), "the page", LOADS_WITHIN_S)

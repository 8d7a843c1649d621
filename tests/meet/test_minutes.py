"""What lanternhall-meet hands its user to keep or pass on."""

import signal

import pytest

from harness import Call
from harness.meet import Attendee
from harness.sitting import guest
from harness.tabs import PAGE
from harness.user import User

pytestmark = pytest.mark.usefixtures("network")
MINUTES = """import("./requests.js").then(({ act }) => act({ do: "save", what: "minutes" }))
  .then(({ files }) => files[0].text)"""


def test_the_programs_next_run_has_the_whole_minutes(call: Call) -> None:
    bo = guest(call, "bo")
    ada = Attendee(call, "ada")
    lines = [f"line {number} " + "x" * 880 for number in range(330)]
    for line in lines:
        bo.request("chat", text=line)
    ada.wait_for("#log .chat:last-child .text", lines[-1])
    ada.signal(signal.SIGTERM)
    ada.process.wait()
    ada.launch()
    ada.open()
    ada.wait_for("#log .chat .text", lines[-1])
    minutes = ada.evaluate(MINUTES)
    assert sum(line in minutes for line in lines) == len(lines)


def test_copy_link_gives_a_link_where_the_server_has_a_page(call: Call) -> None:
    url = f"https://{call.rendezvous.machine.ip}"
    call.rendezvous.kill()
    call.rendezvous.options = ("--http", "127.0.0.1:8080", "--page-dir", PAGE,
                               "--page-url", url)
    call.rendezvous.launch()
    user = User(Attendee(call, "ada").browser)
    user.wait_to_see("#copy", "Copy link")
    user.click("#copy")
    user.wait_to_see("#log .invite", f"{url}/#")

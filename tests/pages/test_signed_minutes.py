"""A chair's page signs the minutes of any meeting that her browser holds."""

from harness.owner import run
from harness.tabs import TabCall
from tests.pages.chaired_meeting import saved
from tests.pages.test_assembly import click


def test_a_vote_can_be_signed_after_a_line_in_the_next_meeting(call: TabCall) -> None:
    [ada] = call.meet("chromium")
    click(ada, "#open-motion")
    ada.press("#motion-question", "A shed?")
    click(ada, "#choices-of-vote button")
    ada.wait_for("applied", kind="ballot")
    click(ada, "#close-vote")
    ada.wait_for("applied", kind="vote_closed")
    call.invite = ada.link
    click(ada, "#leave")
    ada.agree()
    ada.wait_for("state", state="left")
    ada.visit(call.server.url)
    call.enter(ada)
    ada.chat().acked()

    click(ada, "[data-saves=earlier_signed_minutes]")
    code, verdict = run("verify", saved(ada, "minutes-*.jsonl"))
    assert code == 0 and "A shed?" in verdict and "1 of 1 voted" in verdict

"""What a call may and must do while members and servers are away, under `--council servers`."""

from collections.abc import Iterator

from tests.outside.checks.media import RECOVERY_LIMIT_S
from tests.outside.history import History, Request, Run
from tests.outside.spans import Span, without
from tests.outside.tally import Tally

# No document limits this wait. It allows for one election that fails and one that does not.
HOST_LIMIT_S = 2 * RECOVERY_LIMIT_S


def _lines_in_outages(history: History, quorum: bool) -> Iterator[tuple[Run, Request, Span]]:
    """Each line from a member that was spared, and its wait while the outage lasted."""
    for outage in history.entries["outage"]:
        for run in history.running(outage["t"]):
            if outage["quorum"] == quorum and run.name in outage["spared"]:
                for line in run.asked("chat"):
                    if outage["t"] <= line.sent[0] < outage["until"]:
                        end = min([outage["until"], *(each["t"] for each in line.answers)])
                        yield run, line, (line.sent[0], end)


def any_survivor_hosts(history: History, tally: Tally) -> None:
    """While most servers run, every member's chat is acknowledged, however many have gone."""
    for run, line, wait in _lines_in_outages(history, quorum=True):
        tally.expect(line.fate != "refused", wait[1], f"{run} got {line.answers}")
        tally.expect_shorter(wait, HOST_LIMIT_S, f"{run} had {line.line['request']} waiting for")


def no_ack_without_servers(history: History, tally: Tally) -> None:
    """While most servers are away nothing is acknowledged, and members say `disconnected`."""
    for run, line, wait in _lines_in_outages(history, quorum=False):
        tally.expect(not line.answers or line.answers[0]["t"] > wait[1], wait[1],
                     f"{run} got {line.answers}")
        for span in without(wait, run.in_state("disconnected")):
            tally.expect_shorter(span, RECOVERY_LIMIT_S, f"{run} admitted no outage for")


def history_is_kept(history: History, tally: Tally) -> None:
    """One bad disk among three servers, and any number among members, reopen nothing."""
    told = [(run, event) for run in history.runs for event in run.printed("history")]
    for run, event in told:
        tally.expect(event["id"] == told[0][1]["id"], event["t"], f"{run} has a new history")
